# The policy and the import gave a pod different names

- **Found by:** a model testing the importers and the sync.
- **Symptom:** A pod waited for a service that the plan lacked.
- **Cause:** Both derived the name, by rules that differed for an owner without the controller flag and for a name that ends in its node.
- **Fix:** The import takes the name from the pod's init container. A gated service that has to be renamed is set aside.
- **Test:** `import_pod_declarations.txtar`; script connectors/09.
