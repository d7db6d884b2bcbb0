# The read-only API server of "kubectl rewind", for kubeadm's control plane nodes. Set the registry, the addresses and
# caBundle, and create the Secret rewind-apiserver-tls: see docs/kubectl-rewind.md.
apiVersion: v1
kind: ServiceAccount
metadata: {name: rewind-apiserver, namespace: kube-system}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: "revstore:rewind-apiserver"}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: "system:auth-delegator"}
subjects: [{kind: ServiceAccount, name: rewind-apiserver, namespace: kube-system}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: "revstore:rewind-apiserver", namespace: kube-system}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: extension-apiserver-authentication-reader}
subjects: [{kind: ServiceAccount, name: rewind-apiserver, namespace: kube-system}]
---
# The history of the objects that a subject may get or list, except Secrets. No default role includes it.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: "revstore:history-reader"}
rules: [{apiGroups: [rewind.revstore.io], resources: [historyqueries], verbs: [create]}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: rewind-apiserver, namespace: kube-system}
spec:
  # Kubernetes finishes the deletion of no Namespace while an aggregated API is unavailable.
  replicas: 2
  selector: {matchLabels: {app: rewind-apiserver}}
  template:
    metadata: {labels: {app: rewind-apiserver}}
    spec:
      serviceAccountName: rewind-apiserver
      priorityClassName: system-cluster-critical
      nodeSelector: {node-role.kubernetes.io/control-plane: ""}
      tolerations: [{key: node-role.kubernetes.io/control-plane, effect: NoSchedule}]
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: rewind-apiserver}}
      containers:
        - name: rewind-apiserver
          image: registry.example/revstore/etcd:100.0.0
          command:
            - rewind-apiserver
            - --tls-cert-file=/etc/rewind/tls/tls.crt
            - --tls-private-key-file=/etc/rewind/tls/tls.key
            - --endpoints=https://10.0.0.1:2379,https://10.0.0.2:2379,https://10.0.0.3:2379
            - --cacert=/etc/rewind/store/ca.crt
            - --cert=/etc/rewind/store/client.crt
            - --key=/etc/rewind/store/client.key
          env: [{name: GOMEMLIMIT, value: 1500MiB}]
          ports: [{name: https, containerPort: 8443}]
          readinessProbe: {httpGet: {path: /readyz, port: https, scheme: HTTPS}}
          livenessProbe: {httpGet: {path: /livez, port: https, scheme: HTTPS}}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 2Gi}
          # The user is root, because kubeadm's keys are readable only by root.
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: tls, mountPath: /etc/rewind/tls, readOnly: true}
            - {name: store-ca, mountPath: /etc/rewind/store/ca.crt, readOnly: true}
            - {name: store-cert, mountPath: /etc/rewind/store/client.crt, readOnly: true}
            - {name: store-key, mountPath: /etc/rewind/store/client.key, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tls, secret: {secretName: rewind-apiserver-tls}}
        - {name: store-ca, hostPath: {path: /etc/kubernetes/pki/etcd/ca.crt, type: File}}
        - {name: store-cert, hostPath: {path: /etc/kubernetes/pki/etcd/healthcheck-client.crt, type: File}}
        - {name: store-key, hostPath: {path: /etc/kubernetes/pki/etcd/healthcheck-client.key, type: File}}
        - {name: tmp, emptyDir: {}}
---
apiVersion: v1
kind: Service
metadata: {name: rewind-apiserver, namespace: kube-system}
spec: {selector: {app: rewind-apiserver}, ports: [{port: 443, targetPort: https}]}
---
apiVersion: apiregistration.k8s.io/v1
kind: APIService
metadata: {name: v1alpha1.rewind.revstore.io}
spec:
  group: rewind.revstore.io
  version: v1alpha1
  groupPriorityMinimum: 100
  versionPriority: 100
  service: {name: rewind-apiserver, namespace: kube-system, port: 443}
  caBundle: CA_BUNDLE
