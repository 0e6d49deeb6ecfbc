# One job of four workers. Untried on a real Kubernetes cluster; see docs/launchers.md.
apiVersion: v1
kind: Service
metadata:
  name: train
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    job-name: train
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed
  completions: 4
  parallelism: 4
  # For each rank, since under a trainer one fault restarts them all.
  backoffLimitPerIndex: 20
  maxFailedIndexes: 0
  # Neither an eviction counts against that, nor an exit on SIGTERM.
  podFailurePolicy:
    rules:
      - action: Ignore
        onPodConditions: [{ type: DisruptionTarget, status: "True" }]
      - action: Ignore
        onExitCodes: { containerName: worker, operator: In, values: [143] }
  template:
    spec:
      subdomain: train
      # A failure policy requires this. The Job replaces the Pod.
      restartPolicy: Never
      # A worker then has its node's name, by which the cluster file gives it a pod of the network.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # As process 1, the script would outlive the SIGTERM on which it has saved.
      shareProcessNamespace: true
      terminationGracePeriodSeconds: 30
      containers:
        - name: worker
          image: YOUR-IMAGE
          command:
            - sh
            - -c
            - until getent hosts "$MASTER_ADDR"; do sleep 1; done; RANK=$JOB_COMPLETION_INDEX exec python train.py
          env:
            - { name: WORLD_SIZE, value: "4" }
            - { name: MASTER_ADDR, value: train-0.train }
            - { name: COTUNE_TICKET, value: /ticket/ticket }
            - { name: COTUNE_STASH, value: /stash }
            - { name: OMP_NUM_THREADS, value: "8" }
          resources:
            requests: { cpu: "8" }
          volumeMounts:
            - { name: ticket, mountPath: /ticket, readOnly: true }
            - { name: stash, mountPath: /stash }
      volumes:
        - name: ticket
          secret: { secretName: train-ticket }
        # It must outlive the Pod, and the image's user must be able to write to it.
        - name: stash
          hostPath: { path: /var/lib/cotune/stash, type: DirectoryOrCreate }
