# A move back started in another data directory

- **Found by:** a model testing plan changes.
- **Symptom:** The instance served an empty directory, and after a later removal and declaration the outdated one.
- **Cause:** A move always added a row. Among removed duplicates, a manifest matched the lowest ID.
- **Fix:** The plan stores which row took over from each removed row. A move takes the row that the instance left, and none that a declared sibling left. A manifest matches the duplicate that was declared last. It costs two IDs for each such row, in fields that earlier builds ignore. Rows that those builds removed have no such entry, and a reused row loses it.
- **Test:** `TestMoveBackReturnsToTheFormerDirectory`, `TestSiblingsKeepSeparateDirectoriesAtOnePlacement`, `TestReuseOfAVacatedRowRenamesNoDirectory`; plans/06, plans/19.
