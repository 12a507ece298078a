# Organizing the manual

**Problem.** The manual was 38 pages without an index, one for each feature. No page said what to read first, and terms such as "view" and "confirmed" were used everywhere and defined in passing.
The Debian package held only `docs/*.md`, so every link to an example, the journal or the screenshot was dead there.

| question | options | choice |
| --- | --- | --- |
| Structure | Directories by task; or flat pages under an index | An index. Error messages, the systemd units and tests name pages by path, and the first release documented `/usr/share/doc/lumen/deployment.md`. |
| The five pages to deploy from | Name five existing pages; or write short ones | Three new pages. The manifest reference, `check` and `drill` came to over 5,000 words before the first host was touched. |
| Dead links in the package | Remove the links; or ship their targets | Ship them, under 1 MB. `deploy/install-docs.sh` adjusts the links, and a test follows each one in its output. |
| The package diagram | Arrows; or layers | Layers, which a test can compare with `go list`. `agent` and `cluster` import each other's subpackages, so they share a layer. |

The three task pages and the glossary add more words than the removed tables of flags saved, so the manual is easier to enter but not shorter.

## What the comparison with the code found

- The changelog did not say that `lumen import systemd` and `kubernetes` now write gated services, which is an upgrade step.
- The table of causes lacked `no_caller`, `unplanned_caller` and `stay_off`, and the page on reports gave the wrong version of the recording.
- The test of the API reference failed, because it could not read two routes that are registered through constants. It now resolves those.
- "12 faults include every action" had stopped being true when the disk and instance faults were added.
