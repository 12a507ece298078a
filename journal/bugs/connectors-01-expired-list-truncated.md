# An expired list was taken for the whole cluster

- **Found by:** a model testing the importers and the sync.
- **Symptom:** After a compaction of etcd during a list, the sync removed all but the first 500 objects and reported `current`.
- **Cause:** After a 410, client-go's pager requests all objects with limit 0. `listPage` changed that to 500.
- **Fix:** `listPage` keeps the limit, and returns a plain error, so that a new paged list starts. Cost: the sync is `failing` for as long as every list outlasts its continue token.
- **Test:** `TestExpiredContinueTokenRestartsTheList`; script connectors/01.
