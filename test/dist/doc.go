// Package dist tests the Helm chart against Kubernetes' API server, and runs its pods' arguments as processes.
package dist
