"""The cluster file, credentials, and the supervisors of etcd and Garage."""
