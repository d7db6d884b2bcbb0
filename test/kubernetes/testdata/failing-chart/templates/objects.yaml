apiVersion: v1
kind: ConfigMap
metadata: {name: common, labels: {app: web}}
data: {version: "{{ .Values.version }}"}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: "only-{{ .Values.version }}", labels: {app: web}}
{{- if .Values.isBlocked }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: blocked}
spec:
  selector: {matchLabels: {app: web}}
  template: {metadata: {labels: {app: web}}, spec: {containers: [{name: web, image: web}]}}
{{- end }}
{{- if .Values.isInvalid }}
---
apiVersion: v1
kind: Service
metadata: {name: invalid}
spec: {ports: [{port: 70000}]}
{{- end }}
