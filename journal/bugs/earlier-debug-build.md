# A build without optimization failed to link

- **Found by:** a model reviewing the known bugs.
- **Symptom:** `go build -gcflags='all=-N -l'`, as a debugger runs it, reported a nosplit stack overflow in `cloneAndRun`.
- **Cause:** The forked child called up to three levels of functions, with large frames.
- **Fix:** It calls one level, and the functions return their failures.
- **Test:** that command. It rebuilds the standard library, which is too slow for a Go test.
