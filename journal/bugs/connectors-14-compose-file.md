# COMPOSE_FILE was ignored

- **Found by:** a model testing the importers and the sync.
- **Symptom:** The import read the development override, and lost an edge. An override file with only comments was refused.
- **Cause:** The files were chosen before `.env` was read.
- **Fix:** The list of `COMPOSE_FILE` replaces the search for an override file. An override without content is left out.
- **Test:** `import_compose_file_list.txtar`; script connectors/14.
