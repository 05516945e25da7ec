# An example cluster of three nodes. docs/installation.md explains the Secret that it needs.
# The pods of a new cluster become ready after `kubectl exec liveshard-0 -- liveshard init`.
apiVersion: v1
kind: Service
metadata: { name: liveshard }
spec:
  selector: { app: liveshard }
  ports:
    - { name: http, port: 6333 }
    - { name: grpc, port: 6334 }
---
apiVersion: v1
kind: Service
metadata: { name: liveshard-peers }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: { app: liveshard }
  ports:
    - { name: peer, port: 6335 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: liveshard }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: liveshard } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: liveshard }
spec:
  replicas: 3
  serviceName: liveshard-peers
  # Readiness needs a majority, so an ordered restart of the whole cluster would never finish.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and restarts a pod of every StatefulSet at once.
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: liveshard } }
  template:
    metadata: { labels: { app: liveshard } }
    spec:
      terminationGracePeriodSeconds: 60
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: liveshard } }
      containers:
        - name: liveshard
          image: registry.example/liveshard:0.5.0
          command:
            - sh
            - -c
            - |
              exec liveshard serve --log-format json \
                --peer-addr 0.0.0.0:6335 \
                --advertise-addr "$HOSTNAME.liveshard-peers:6335" \
                --join liveshard-0.liveshard-peers:6335 \
                --join liveshard-1.liveshard-peers:6335 \
                --join liveshard-2.liveshard-peers:6335
          envFrom:
            - secretRef: { name: liveshard }
          ports:
            - { name: http, containerPort: 6333 }
            - { name: grpc, containerPort: 6334 }
            - { name: peer, containerPort: 6335 }
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
            failureThreshold: 2
          livenessProbe:
            httpGet: { path: /livez, port: http }
            timeoutSeconds: 5
            failureThreshold: 12
          resources:
            requests: { cpu: "2", memory: 8Gi }
            # Without limits, the node sizes its thread pools and budgets for the whole host.
            limits: { cpu: "2", memory: 8Gi }
          volumeMounts:
            - { name: data, mountPath: /var/lib/liveshard }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
