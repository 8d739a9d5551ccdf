# For clients: the gateways that reach a majority.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "epochal.labels" . | nindent 4 }}
spec:
  selector:
    {{- include "epochal.selector" . | nindent 4 }}
    epochal/gateway: "true"
  ports:
    - {name: http, port: 9200, targetPort: http}
---
# Gives each pod a name. Nodes must find each other before any of them can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels:
    {{- include "epochal.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "epochal.selector" . | nindent 4 }}
  ports:
    - {name: nodes, port: 9300, targetPort: nodes}
