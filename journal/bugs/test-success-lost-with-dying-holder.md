# A command's success was lost with a dying state holder

- **Found by:** script `agent/02`, once on a saturated host.
- **Symptom:** With no agent running, an `external` instance whose command had succeeded was stopped and launched again.
- **Cause:** The wrapper took the closing of its barrier for the holder's answer. A holder that dies with the messages unread closes it too.
- **Fix:** The wrapper then checks that the notify socket still exists, and otherwise writes the success file itself.
- **Test:** `TestSuccessOutlastsAHolderThatDiesBeforeReadingIt`, which fails at `b72c9077` too.
