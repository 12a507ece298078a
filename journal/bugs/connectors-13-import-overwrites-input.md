# An import overwrote its own input

- **Found by:** a model testing the importers and the sync.
- **Symptom:** `lumen import --output` replaced the base file's `machines_file`, and its extra columns were lost.
- **Cause:** Only the base file's own directory was compared with the output directory.
- **Fix:** The three output files are compared, by inode, with the base file, its tables and the imported files. A match is refused before anything is written.
- **Test:** `import_output_inputs.txtar` in `internal/cli`; script connectors/13.
