# An argument with an anchor lost its leading "! "

- **Found by:** a model testing the fixes of the file readers.
- **Symptom:** `lumen check` accepted `&a ! test -e FILE` as `test -e FILE`.
- **Cause:** A tag was matched to the node that begins at its position, but a node with an anchor begins at the anchor.
- **Fix:** The position of an anchor that precedes a bare tag is marked too.
- **Test:** `TestArgumentWithATagIsRefused`.
