# Three stores, which are also control, and three routers, for the namespace wattshed. The cold store is an S3 service.
#
#   wattshed credentials --out secrets --roles control,store 'db,*.db.wattshed.svc'
#   wattshed credentials --out secrets --roles router 'router,*.router.wattshed.svc,ingest.wattshed.svc,localhost'
#   kubectl create namespace wattshed
#   kubectl -n wattshed create secret generic db --from-file secrets/hosts/db
#   kubectl -n wattshed create secret generic router --from-file secrets/hosts/router
#   kubectl -n wattshed create secret generic bucket --from-env-file bucket.env   # AWS_ACCESS_KEY_ID and the like
#   kubectl -n wattshed apply -f deploy/kubernetes.yaml
#   kubectl -n wattshed port-forward router-0 8086   # then `wattshed init --url https://localhost:8086 ...`
#
# The pods of a set share one certificate, so they cannot be revoked one by one. To renew it, replace its secret.
apiVersion: v1
kind: Service
metadata: {name: db}
spec:
  clusterIP: None
  # Nodes must find each other before they can be ready.
  publishNotReadyAddresses: true
  selector: {app: wattshed-db}
  ports: [{name: nodes, port: 7086}, {name: https, port: 8086}]
---
apiVersion: v1
kind: Service
metadata: {name: router}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: wattshed-router}
  ports: [{name: nodes, port: 7086}, {name: https, port: 8086}]
---
# Collectors and readers connect here.
apiVersion: v1
kind: Service
metadata: {name: ingest}
spec:
  selector: {app: wattshed-router}
  ports: [{name: https, port: 8086}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: db}
spec:
  serviceName: db
  # Each of these is a member of control. For more than five stores, add a set with --roles=store.
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: wattshed-db}}
  template:
    metadata: {labels: {app: wattshed-db}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: wattshed-db}}}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: wattshed-db}}}
      containers:
        - name: wattshed
          image: wattshed # as built from deploy/Dockerfile, in your registry
          args:
            - node
            - --name=$(POD)
            - --roles=control,store
            - --zone=$(ZONE)
            - --advertise=$(POD).db.wattshed.svc:7086
            - --control=db-0.db.wattshed.svc:7086,db-1.db.wattshed.svc:7086,db-2.db.wattshed.svc:7086
            - --listen=:7086
            - --http=:8086
            - --dir=/data/node
            - --credentials=/credentials
            - --log-format=json
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # This is empty unless Kubernetes copies the node's zone to its pods.
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          envFrom: [{secretRef: {name: bucket}}]
          readinessProbe: {httpGet: {path: /ready, port: 8086, scheme: HTTPS}, periodSeconds: 2}
          resources: {limits: {cpu: 2, memory: 8Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /data}, {name: credentials, mountPath: /credentials, readOnly: true}]
      volumes: [{name: credentials, secret: {secretName: db, defaultMode: 0440}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: router}
spec:
  serviceName: router
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: wattshed-router}}
  template:
    metadata: {labels: {app: wattshed-router}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: wattshed-router}}}
      containers:
        - name: wattshed
          image: wattshed
          args:
            - node
            - --name=$(POD)
            - --roles=router
            - --advertise=$(POD).router.wattshed.svc:7086
            - --control=db-0.db.wattshed.svc:7086,db-1.db.wattshed.svc:7086,db-2.db.wattshed.svc:7086
            - --listen=:7086
            - --http=:8086
            - --dir=/data/node
            - --credentials=/credentials
            - --log-format=json
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          readinessProbe: {httpGet: {path: /ready, port: 8086, scheme: HTTPS}, periodSeconds: 1, failureThreshold: 2}
          resources: {limits: {cpu: 2, memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /data}, {name: credentials, mountPath: /credentials, readOnly: true}]
      volumes: [{name: credentials, secret: {secretName: router, defaultMode: 0440}}]
  # The routers are the stores' witnesses, so their folders must outlast their pods.
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 4Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: db}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: wattshed-db}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: router}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: wattshed-router}}}
