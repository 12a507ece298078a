# A power cut after `rotate-ca finish` restored the retired CA

- **Found by:** a model testing the operator's tools.
- **Symptom:** Its key was back in the new CA's directory, and `recover` trusted it again.
- **Cause:** The removal was not synced.
- **Fix:** The directory is synced.
- **Test:** Script repair/32, which drops the unsynced writes of an ext4 image.
