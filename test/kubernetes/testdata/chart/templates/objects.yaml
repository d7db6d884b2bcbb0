# Each value of "version" has another image, password, ConfigMap and ClusterRole.
# The ServiceAccount is in another namespace.
apiVersion: apps/v1
kind: Deployment
metadata: {name: web}
spec:
  strategy: {type: Recreate}
  selector: {matchLabels: {app: web}}
  template:
    metadata: {labels: {app: web}}
    spec:
      containers:
        - name: web
          image: "web:{{ .Values.version }}"
          env: [{name: "ONLY_{{ .Values.version }}", value: "true"}]
---
apiVersion: v1
kind: Secret
metadata: {name: db}
data: {password: {{ printf "password-%v" .Values.version | b64enc }}}
---
apiVersion: v1
kind: Service
metadata: {name: web}
spec: {selector: {app: web}, ports: [{port: 80}]}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: "only-{{ .Values.version }}"}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: "{{ .Release.Namespace }}-{{ .Values.version }}"}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: "{{ .Release.Namespace }}", namespace: kube-public, labels: {version: "{{ .Values.version }}"}}
