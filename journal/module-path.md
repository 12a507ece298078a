# The module path

**Problem.** The module was called `lumen`. The go command fetches only a path whose first element has a dot, so neither `go install` nor `go get` of `client` worked. The project has no public host.

| option | consequence |
| --- | --- |
| Keep `lumen` | Every user of the client needs a checkout and a `replace` line, and `go install PATH@VERSION` never works. |
| A path on a public code host | It names an account that the project does not own. Whoever registers that name supplies the code. |
| `lumen.example/lumen` | Nobody can register `.example`. But the go command first asks a web server of that name where the repository is, and none exists. |
| `lumen.example/lumen.git` (chosen, in `7fc69f3`) | The suffix makes the go command call git directly, and git's `insteadOf` maps the name to any URL. |

The first three were judged from the go command's rules, and not tried. The choice costs each user [two settings](../docs/install.md#with-the-go-command), and users of the first release's client one changed import.

`TestGoFetchesTheModuleFromAGitURL` runs the documented commands against a local repository, with the host's module cache as the proxy for dependencies. `go install -n` resolves every package and compiles none.
It took 11 s of CPU time (real, one run on a 2-core machine), with a module cache that held only what the tests of `cmd/lumen` need.
