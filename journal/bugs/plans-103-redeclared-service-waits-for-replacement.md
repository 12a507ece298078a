# A service that was declared again waited for its unlisted replacement

- **Found by:** a model testing the operator's tools.
- **Symptom:** An `after_fence` service was removed while its replacement ran, and later declared on another machine. That was accepted, and the service stayed unlisted.
- **Cause:** The refusal applied only to the change that removed the original, and not if that left the service without instances.
- **Fix:** It applies to whichever change makes the replacement block its service, also to one from `replace: always`.
- **Test:** `TestRedeclaredServiceNeedsTheStopOfItsReplacement`; script plans/103.
