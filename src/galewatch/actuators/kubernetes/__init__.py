"""The Kubernetes actuator. Hosts are nodes, services are Deployments, and tenants are namespaces."""
