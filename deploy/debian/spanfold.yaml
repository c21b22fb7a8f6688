# Each key is a flag of `spanfold node`. The node listens on loopback until these are set:
#
# id: 10.0.0.1
# join: [10.0.0.1:9482, 10.0.0.2:9482, 10.0.0.3:9482]
# tls_dir: /etc/spanfold
# auth_file: /etc/spanfold/auth.yaml
# listen: 10.0.0.1:9481
# meta_listen: 10.0.0.1:9482
# api_listen: 10.0.0.1:9480
# otlp_grpc_listen: 10.0.0.1:4317
# otlp_http_listen: 10.0.0.1:4318
# monitor_listen: 10.0.0.1:9485

# Another directory also needs ReadWritePaths= in `systemctl edit spanfold`.
data_dir: /var/lib/spanfold
