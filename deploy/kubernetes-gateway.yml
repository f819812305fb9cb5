# One bank's gateway, to go with kubernetes.yml. See docs/guides/networks.md.
#
# 1. In kubernetes.yml, add "--gateway", "tidewater-gateway:8443" to the arguments of `init`, and remove
#    the Service tidewater-peers. If the bank has its folder already, set `gateways` in node.toml instead of
#    changing `init`.
# 2. Give the gateway the bank's public card: kubectl create configmap tidewater-card --from-file card.json
# 3. Set the image below.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tidewater-gateway
spec:
  # All of a node's tunnels must end at one gateway. A spare needs Services of its own.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: tidewater-gateway}
  template:
    metadata:
      labels: {app: tidewater-gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: tidewater:0.7.0
          args: ["--json", "gateway", "--card", "/etc/tidewater/card.json", "--listen", "0.0.0.0:7400", "--inside", "0.0.0.0:8443"]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: card, mountPath: /etc/tidewater, readOnly: true}
          resources:
            requests: {cpu: "2", memory: 512Mi}
            limits: {memory: 1Gi}
          livenessProbe:
            tcpSocket: {port: 8443}
      volumes:
        - name: card
          configMap: {name: tidewater-card}
---
# For the bank's node.
apiVersion: v1
kind: Service
metadata:
  name: tidewater-gateway
spec:
  selector: {app: tidewater-gateway}
  ports:
    - {name: inside, port: 8443}
---
# For the other banks. The address on the card must lead here.
apiVersion: v1
kind: Service
metadata:
  name: tidewater-gateway-peers
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  selector: {app: tidewater-gateway}
  ports:
    - {name: links, port: 7400, protocol: UDP}
    - {name: door, port: 7400, protocol: TCP}
