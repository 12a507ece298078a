# After a move, `lumen status` suggested the start of a service that no stop held

- **Found by:** a model testing the known issues.
- **Symptom:** After the second stop and move of a service, the status attributed the hold of another service to that stop, and suggested `lumen start` of the moved one.
- **Cause:** The stop of a service also holds its removed rows, such as the origin of the first move. The count of held instances omitted them, but the search for the stop orders in force did not.
- **Fix:** That search counts a removed instance only while it runs. The suggestion remains if the stop still holds a sibling or a dependent, which the command releases.
- **Test:** `TestStatusSuggestsNoStartOfAMovedService`; script plans/100.
