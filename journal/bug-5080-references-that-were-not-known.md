# Bug 5080: a rollback stopped the only pod for a template whose claim template was gone

**Found by** a model-run reviewer, on a real 1.34 API server and controllers.

**How it showed.** A release replaced its ResourceClaimTemplate, or the Secret of an `azureFile` volume, and the deployer deleted the old one.
With `maxSurge: 0` the rollback stopped the only pod, its successor could not start, and nobody was paged.

**Cause.** The check knew a list of fields that name objects, and took every other field to need nothing.

| Option | Verdict |
|---|---|
| Add the two fields | The next driver, or the next Kubernetes, would bring the bug back. |
| Create the pod as a dry run | It needs the right to create pods, and admission looks up neither Secrets nor claims. |
| **List the fields that need nothing, and doubt the rest** | `actuators/kubernetes/references.py` |

**Fix.** Each thing that a template needs is there, gone or unknown. Gone refuses a rollback or a restart. Unknown refuses a rollback only if it would stop a serving pod first,
and the present template does not need the same thing. ResourceClaims, their templates, a SecretProviderClass and an ephemeral volume's StorageClass are now looked up.
A kind that the server does not serve, or that the agent may not read, is unknown. So is any other driver's volume, a `nodeName`, a scheduler of one's own, and a field that is not listed.

**Not covered.** An annotation may name an object too, as those of Multus and Vault's injector do. Doubting annotations would refuse every rollback of a chart that stamps a checksum there.
Nor does the check ask whether a node has room for the pod, matches its selectors or has its `hostPath`.

**Tests.** `test_templates_that_cannot_start.py` has each new kind on the real server, and compares the lists of fields with that server's OpenAPI schema.
The seeded test of rollbacks in `test_leaving_alone.py` plants a field of a later Kubernetes at each depth.

**Cost.** One more GET for each such object, and three at most on a server with an older device API. It was not timed. `rbac.yaml` has three more lines.
A rollback across a changed NFS path now goes to a person if it would stop a pod first.
