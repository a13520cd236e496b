# Copy this file, put in your own hosts and peers, and run: hss init --cluster cluster.yaml
realm: epc.mnc001.mcc001.3gppnetwork.org
hssHost: hss.epc.mnc001.mcc001.3gppnetwork.org
partitions: 96 # Fixed for the life of the cluster. Enough for 48 shards a site.
roundTripMillis: 60 # The longest between two sites.
# With true, two sites resume by themselves after a power cut. Set it only if no
# disk or machine is ever put back to a snapshot or backup: see docs/plan.md.
trustDisks: false
# Every node holds an agent, unless its site lists 'agents' that are processes of their own.
sites:
  - name: a
    nodes:
      - id: 1
        host: 192.0.2.11
        port: 7400
        shards: 4 # One for each core. Fixed for the life of the node.
        agent: {diameter: '192.0.2.11:3868', admin: '127.0.0.1:8080'}
  - name: b
    nodes:
      - {id: 1, host: 192.0.2.21}
  - name: c
    nodes:
      - {id: 1, host: 192.0.2.31}
diameter:
  # Only these may connect, and only from their addresses. The first match counts.
  # An Open5GS MME behind a relay needs "busyCode: 5012, fateUnknownCode: 5012",
  # or a refusal keeps its phone away for hours.
  peers:
    - {host: smsc.epc.mnc001.mcc001.3gppnetwork.org, roles: [sms-centre], addresses: [198.51.100.7]}
    - {host: '*.mme.epc.mnc001.mcc001.3gppnetwork.org', roles: [mme], addresses: [203.0.113.0/24]}
