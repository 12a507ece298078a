# A missing Kubernetes page was noticed only if it was the last

- **Found by:** a model testing the importers and the sync.
- **Symptom:** Pages 1 and 3 of 3 were imported with 4 of 6 instances.
- **Cause:** Any last page completed its kind.
- **Fix:** Each page with `remainingItemCount` needs a successor with that many items from it on. Nothing in a page shows that a first page is missing, or a middle one of a list with a selector.
- **Test:** `import_missing_page.txtar`; script connectors/15.
