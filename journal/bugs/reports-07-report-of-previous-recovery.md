# A report described the previous recovery while every machine was dark

- **Found by:** a model testing reports.
- **Symptom:** Exit status 0 with no service ready.
- **Cause:** An outage begins a recovery only at the first reboot.
- **Fix:** The report compares the last entry with its measures, and has a `later_outage`.
- **Test:** `TestReportShowsAnOutageFromWhichNoMachineHasReturned`; script reports/07.
