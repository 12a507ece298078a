# Three kinds of drop-in directory were not read

- **Found by:** a model testing the importers and the sync.
- **Symptom:** A hard edge was lost without a note.
- **Cause:** The dashed prefixes of a template, the instances of an aliased template and the aliases of an alias were not searched.
- **Fix:** The directories of every name of a unit are searched by one rule.
- **Test:** `import_drop_in_directories.txtar`; script connectors/21.
