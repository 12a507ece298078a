# The import refused an order between units on different machines

- **Found by:** a model testing recent fixes.
- **Symptom:** `lumen import systemd` refused `After=db.service` although db ran on no machine of its dependent.
- **Cause:** The check for soft edges that systemd would hold ignored the placements.
- **Fix:** It skips services that share no machine.
- **Test:** `TestImportRefusesUnitThatTheDropInWouldBlock`; script connectors/40.
