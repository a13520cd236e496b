# A cluster file of release 0.6.0, whose agents are processes of their own.
realm: epc.mnc001.mcc001.3gppnetwork.org
hssHost: hss.epc.mnc001.mcc001.3gppnetwork.org
partitions: 96 # Fixed for the life of the cluster.
roundTripMillis: 60 # The longest between two sites.
sites:
  - name: a
    nodes:
      - {id: 1, host: 192.0.2.11, port: 7400, shards: 4}
    agents:
      - {id: 1, host: 192.0.2.11, diameter: '192.0.2.11:3868', admin: '127.0.0.1:8080', threads: 4}
  - name: b
    nodes:
      - {id: 1, host: 192.0.2.21}
    agents:
      - {id: 1, host: 192.0.2.21}
  - name: c
    nodes:
      - {id: 1, host: 192.0.2.31}
    agents:
      - {id: 1, host: 192.0.2.31}
diameter:
  # Only these may connect. The first match counts.
  # An Open5GS MME needs "busyCode: 5012, fateUnknownCode: 5012", or a refusal
  # keeps its phone away for hours.
  peers:
    - {host: smsc.epc.mnc001.mcc001.3gppnetwork.org, roles: [sms-centre], requireTls: true}
    - {host: '*.mme.epc.mnc001.mcc001.3gppnetwork.org', roles: [mme], addresses: [203.0.113.0/24]}
