# An argument lost its leading "! "

- **Found by:** a model testing the importers and the sync.
- **Symptom:** An unquoted `! test -e FILE` became `test -e FILE`, which inverted a probe.
- **Cause:** The parser drops YAML's non-specific tag without a trace. An unknown tag that begins with `!!` was accepted too.
- **Fix:** The positions of such tags are taken from the text, and every tag but those of the standard scalars is refused.
- **Test:** `TestArgumentWithATagIsRefused`; script connectors/11.
