# One bank's node. Set the image, the name, the address, the recovery key and the sizes. See docs/reference/installation.md.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidewater
spec:
  # Never more: each pod would be a bank of its own.
  replicas: 1
  serviceName: tidewater
  # So that a pod which is not ready, as one that needs the next release, can still be replaced.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: tidewater}
  template:
    metadata:
      labels: {app: tidewater}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # So that api.crt is for tidewater-0.tidewater.NAMESPACE.svc.cluster.local, which may have 64 characters.
      setHostnameAsFQDN: true
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # It makes the key once, and changes nothing after that.
        - name: init
          image: &image tidewater:0.7.0
          args: ["init", "--name", "alder", "--address", "mpc.alder.example:7400", "--listen", "0.0.0.0:7400", "--api", "0.0.0.0:7401", "--recovery", "AGE_PUBLIC_KEY"]
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: folder, mountPath: /var/lib/tidewater}
      containers:
        - name: node
          image: *image
          securityContext: *confined
          volumeMounts: *mounts
          ports:
            - {name: peers, containerPort: 7400, protocol: UDP}
            - {name: api, containerPort: 7401}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          # The API opens only once the bank has joined a roster, which may take days.
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            failureThreshold: 1000000
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            timeoutSeconds: 10
            # A new release converts the archive before it opens the API.
            failureThreshold: 180
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            timeoutSeconds: 10
  volumeClaimTemplates:
    - metadata:
        name: folder
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
---
# For the bank's own systems.
apiVersion: v1
kind: Service
metadata:
  name: tidewater
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tidewater}
  ports:
    - {name: api, port: 7401}
---
# For the other banks. The address on the card must lead here.
apiVersion: v1
kind: Service
metadata:
  name: tidewater-peers
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  # A node becomes ready only once its peers reach it.
  publishNotReadyAddresses: true
  selector: {app: tidewater}
  ports:
    - {name: peers, port: 7400, protocol: UDP}
