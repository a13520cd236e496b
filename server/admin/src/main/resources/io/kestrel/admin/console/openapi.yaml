openapi: 3.0.3
info:
  title: Kestrel HSS admin API
  version: "1"
  description: >
    Any agent at any site serves it. A 2xx answer to a change means that two sites have it on disk.
    A 503 may be retried. No answer holds a key.
    A call is open only to the roles in its x-roles, and to a token with IMSI prefixes only if it has x-tenants.
    A role in its x-only-by must give the query parameter that is named there.
    A read-write token in a file is an operator. A call with x-polled gets no line in the audit log, and one with x-streams gets one as it begins.
    The agent holds each request to this file. A query parameter, condition, body or field that is not listed gets 400.
security: [{token: []}]
paths:
  /healthz:
    get: {operationId: healthzGet, summary: The process is alive, security: [], responses: {"200": {description: Alive}}}
  /readyz:
    get:
      operationId: readyzGet
      summary: Every partition is served, at this site or through another, and the Diameter threads run
      security: []
      responses: {"200": {description: Ready}, "503": {$ref: "#/components/responses/Error"}}
  /metrics:
    get: {operationId: metricsGet, summary: Metrics for Prometheus, security: [], responses: {"200": {description: The text format}}}
  /v1/status:
    get:
      operationId: v1StatusGet
      x-roles: [monitor, care, export, feed, provisioning, backup, operator, read-only]
      x-polled: true
      summary: Sites, links, ownership, routes and alarms
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/peers:
    get:
      operationId: v1PeersGet
      x-roles: [monitor, care, export, feed, provisioning, backup, operator, read-only]
      x-polled: true
      summary: The Diameter peers of every agent in reach, and those that have gone in the last day
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/token:
    get:
      operationId: v1TokenGet
      x-roles: [monitor, care, export, feed, provisioning, backup, operator, read-only]
      x-tenants: true
      x-polled: true
      summary: The caller's own token
      responses:
        "200": {description: "name, role, expires, imsiPrefixes, and mayWrite for the roles provisioning and operator", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: v1TokensGet
      x-roles: [operator]
      summary: List the cluster's tokens, without their secrets
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object, properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: v1TokensPost
      x-roles: [operator]
      summary: Create a token. Only this answer has its secret. If the answer is lost, revoke the name and create it again
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
      responses:
        "201": {description: Created, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    delete:
      operationId: v1TokensNameDelete
      x-roles: [operator]
      summary: Revoke a token, those that it has created, and theirs, which the answer lists as alsoRevoked. From the answer on, no agent takes them
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/traffic:
    get:
      operationId: v1TrafficGet
      x-roles: [monitor, care, export, feed, provisioning, backup, operator, read-only]
      x-polled: true
      summary: This agent's counts and waits, by command and by peer
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers:
    get:
      operationId: v1SubscribersGet
      x-roles: [care, export, provisioning, operator, read-only]
      x-only-by: {care: iccid}
      x-tenants: true
      summary: List subscribers, a page at a time. A site that is cut off answers 503, unless local is true
      parameters:
        - {$ref: "#/components/parameters/local"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - {name: cursor, in: query, schema: {type: string}}
        - {$ref: "#/components/parameters/ofProfile"}
        - {$ref: "#/components/parameters/ofBar"}
        - {$ref: "#/components/parameters/ofStatus"}
        - {$ref: "#/components/parameters/ofMme"}
        - {$ref: "#/components/parameters/ofPrefix"}
        - {$ref: "#/components/parameters/ofNumberPrefix"}
        - {$ref: "#/components/parameters/ofIccid"}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers:count:
    get:
      operationId: v1SubscribersCountGet
      x-roles: [care, export, provisioning, operator, read-only]
      x-tenants: true
      summary: Count the subscribers that pass all the filters
      parameters:
        - {$ref: "#/components/parameters/local"}
        - {$ref: "#/components/parameters/ofProfile"}
        - {$ref: "#/components/parameters/ofBar"}
        - {$ref: "#/components/parameters/ofStatus"}
        - {$ref: "#/components/parameters/ofMme"}
        - {$ref: "#/components/parameters/ofPrefix"}
        - {$ref: "#/components/parameters/ofNumberPrefix"}
        - {$ref: "#/components/parameters/ofIccid"}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object, properties: {count: {type: integer}, withheld: {type: array, description: The IMSIs that a bug keeps from being counted, items: {type: string}}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/iccids/{iccid}:
    parameters: [{name: iccid, in: path, required: true, schema: {type: string}}]
    get:
      operationId: v1IccidsIccidGet
      x-roles: [care, provisioning, operator, read-only]
      x-tenants: true
      summary: Find the subscriber of a card. If it has several, the answer is 409
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Subscriber"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers/{imsi}:swap:
    parameters: [{$ref: "#/components/parameters/imsi"}]
    post:
      operationId: v1SubscribersImsiSwapPost
      x-roles: [provisioning, operator]
      x-tenants: true
      summary: Move the number, plan, bar and addresses to an IMSI that is stored without a number, and cancel this SIM. It can be repeated
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [to], properties: {to: {type: string}}}}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object, properties: {swapped: {type: string}, to: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{partition}/subscribers:
    parameters: [{$ref: "#/components/parameters/partition"}]
    get:
      operationId: v1PartitionsPartitionSubscribersGet
      x-roles: [export, provisioning, operator, read-only]
      summary: List one partition's subscribers, so that several can be read at once
      parameters:
        - {$ref: "#/components/parameters/local"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers:rewritten:
    get:
      operationId: v1SubscribersRewrittenGet
      x-roles: [export, provisioning, operator, read-only]
      summary: >-
        For an export, the subscribers that have changed since a cursor. Take one before listing, and afterwards
        ask with each new cursor until the answer is whole. The last row of each IMSI then holds no half of a SIM swap
      parameters:
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "200": {description: "subscribers, deleted (IMSIs), cursor and whole", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers:bulk:
    post:
      operationId: v1SubscribersBulkPost
      x-roles: [provisioning, operator]
      summary: Write a stream of subscribers, one JSON object a line, each with its imsi
      parameters:
        - {name: existing, in: query, schema: {type: string, enum: [replace, merge, keep, raise], default: merge}}
        - {$ref: "#/components/parameters/verbatim"}
      requestBody:
        required: true
        description: A SubscriberWrite on each line
        content: {application/x-ndjson: {schema: {type: string}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/BulkResult"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers:check:
    post:
      operationId: v1SubscribersCheckPost
      x-roles: [provisioning, operator]
      x-changes-nothing: true
      summary: For each of up to 10,000 lines of a bulk load, the stored subscriber, whether the keys differ, and who has the number
      requestBody:
        required: true
        description: A SubscriberWrite on each line
        content: {application/x-ndjson: {schema: {type: string}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers/{imsi}:
    parameters: [{$ref: "#/components/parameters/imsi"}]
    get:
      operationId: v1SubscribersImsiGet
      x-roles: [care, provisioning, operator, read-only]
      x-tenants: true
      summary: Read a subscriber. The ETag is a keyed hash of its version and its record
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Subscriber"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: v1SubscribersImsiPut
      x-roles: [provisioning, operator]
      x-tenants: true
      summary: Create or replace a subscriber. Absent keys are kept; other absent fields get defaults
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
        - {name: If-None-Match, in: header, description: Create only, schema: {type: string, enum: ["*"]}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SubscriberWrite"}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        "201": {description: Created, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: v1SubscribersImsiPatch
      x-roles: [care, provisioning, operator]
      x-tenants: true
      summary: Change the given fields, to bar, swap the SIM or change the number. A null field is refused. The role care may give only barred.
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
        - {name: If-None-Match, in: header, description: A stored subscriber gets 412, schema: {type: string, enum: ["*"]}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SubscriberWrite"}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1SubscribersImsiDelete
      x-roles: [provisioning, operator]
      x-tenants: true
      summary: Delete a subscriber. Its SQN is remembered
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
        - {name: If-None-Match, in: header, description: A stored subscriber gets 412, schema: {type: string, enum: ["*"]}}
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers/{imsi}/sites:
    parameters: [{$ref: "#/components/parameters/imsi"}]
    get:
      operationId: v1SubscribersImsiSitesGet
      x-roles: [care, provisioning, operator, read-only]
      x-tenants: true
      summary: The subscriber's owner, and each site's copy
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers/{imsi}/trace:
    parameters: [{$ref: "#/components/parameters/imsi"}]
    post:
      operationId: v1SubscribersImsiTracePost
      x-roles: [care, provisioning, operator]
      x-changes-nothing: true
      summary: Record the subscriber's Diameter and 5G messages at this agent, masked, and answer at the end
      parameters:
        - {name: seconds, in: query, schema: {type: integer, minimum: 1, maximum: 3600, default: 60}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/numbers/{msisdn}:
    parameters: [{$ref: "#/components/parameters/msisdn"}]
    get:
      operationId: v1NumbersMsisdnGet
      x-roles: [care, provisioning, operator, read-only]
      x-tenants: true
      summary: Find the subscriber who has a number
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Subscriber"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/numbers/{msisdn}/sites:
    parameters: [{$ref: "#/components/parameters/msisdn"}]
    get:
      operationId: v1NumbersMsisdnSitesGet
      x-roles: [care, provisioning, operator, read-only]
      x-tenants: true
      summary: Each site's copy of the subscriber who has a number there. A site that is cut off answers too
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/profiles:
    get:
      operationId: v1ProfilesGet
      x-roles: [care, provisioning, operator, read-only]
      x-tenants: true
      summary: List the profiles
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Catalogue"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/profiles/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: v1ProfilesNameGet
      x-roles: [care, provisioning, operator, read-only]
      summary: Read a profile
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: v1ProfilesNamePut
      x-roles: [provisioning, operator]
      summary: Create or replace a profile in every partition
      parameters:
        - {$ref: "#/components/parameters/verbatim"}
        - {$ref: "#/components/parameters/ifMatch"}
        - {name: If-None-Match, in: header, description: Create only, schema: {type: string, enum: ["*"]}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1ProfilesNameDelete
      x-roles: [provisioning, operator]
      summary: Delete a profile that nobody has
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/profiles/{name}/apns/{apn}:
    parameters: [{$ref: "#/components/parameters/name"}, {$ref: "#/components/parameters/apn"}]
    put:
      operationId: v1ProfilesNameApnsApnPut
      x-roles: [provisioning, operator]
      summary: Add or replace an APN
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Apn"}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1ProfilesNameApnsApnDelete
      x-roles: [provisioning, operator]
      summary: Remove an APN. If the profile has none of that name, the answer is 404
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Profile"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/apns:
    get:
      operationId: v1ApnsGet
      x-roles: [care, provisioning, operator, read-only]
      summary: List the APNs that profiles and subscribers can add by name
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Catalogue"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/apns/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: v1ApnsNameGet
      x-roles: [care, provisioning, operator, read-only]
      summary: Read an APN of the catalogue
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Apn"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: v1ApnsNamePut
      x-roles: [provisioning, operator]
      summary: Create or replace an APN of the catalogue in every partition
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
        - {name: If-None-Match, in: header, description: Create only, schema: {type: string, enum: ["*"]}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Apn"}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Apn"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1ApnsNameDelete
      x-roles: [provisioning, operator]
      summary: Delete an APN of the catalogue that no profile or subscriber names
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/ims:
    get:
      operationId: v1ImsGet
      x-roles: [care, provisioning, operator, read-only]
      summary: List the IMS services
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Catalogue"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ims/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: v1ImsNameGet
      x-roles: [care, provisioning, operator, read-only]
      summary: Read an IMS service
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/ImsService"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: v1ImsNamePut
      x-roles: [provisioning, operator]
      summary: Create or replace an IMS service in every partition
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
        - {name: If-None-Match, in: header, description: Create only, schema: {type: string, enum: ["*"]}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ImsService"}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/ImsService"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1ImsNameDelete
      x-roles: [provisioning, operator]
      summary: Delete an IMS service that no profile names
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/roaming:
    get:
      operationId: v1RoamingGet
      x-roles: [care, provisioning, operator, read-only]
      summary: List the roaming agreements
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Catalogue"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/roaming/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: v1RoamingNameGet
      x-roles: [care, provisioning, operator, read-only]
      summary: Read a roaming agreement
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Agreement"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: v1RoamingNamePut
      x-roles: [provisioning, operator]
      summary: Create or replace a roaming agreement in every partition
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
        - {name: If-None-Match, in: header, description: Create only, schema: {type: string, enum: ["*"]}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Agreement"}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Agreement"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1RoamingNameDelete
      x-roles: [provisioning, operator]
      summary: Delete a roaming agreement that no profile or subscriber names
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalogue:
    get:
      operationId: v1CatalogueGet
      x-roles: [care, export, provisioning, operator, read-only]
      summary: Read the whole catalogue
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Catalogue"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: v1CataloguePut
      x-roles: [provisioning, operator]
      summary: Check many items, and then create or replace them. Others stay. After a 503, some may be stored
      parameters:
        - {$ref: "#/components/parameters/verbatim"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Catalogue"}}}
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/drain:
    parameters: [{$ref: "#/components/parameters/site"}]
    put:
      operationId: v1SitesSiteDrainPut
      x-roles: [operator]
      summary: Move ownership away from a site
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1SitesSiteDrainDelete
      x-roles: [operator]
      summary: Let ownership return
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/drain:
    parameters:
      - {name: node, in: path, required: true, description: "A node, such as a-node2", schema: {type: string}}
    put:
      operationId: v1NodesNodeDrainPut
      x-roles: [operator]
      summary: Have a node give its partitions to the other nodes of its site, until its next start
      description: It answers at once, with the node's `site` and its number as `node`. The status shows when its shards have no replicas left.
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1NodesNodeDrainDelete
      x-roles: [operator]
      summary: Let the partitions return
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/suspend:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: v1SitesSiteSuspendPost
      x-roles: [operator]
      summary: Suspend a site's silent nodes without the usual wait, so that new keys and deletions go on
      description: It loses nothing, and the site is readmitted when it answers. The call can take 12 s. 409 means that nothing was done, and 503 that only some partitions are suspended. The answer counts the `partitions`.
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/waive:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: v1SitesSiteWaivePost
      x-roles: [operator]
      summary: Let the partitions that wait for a site's silent nodes or lost disks go on without them
      description: For silent nodes, both other sites must agree. 409 means that nothing was done, and 503 that the outcome is partly unknown. The answer counts the `partitions`, and those `ofSilentNodes`. Until an upgrade from 0.7.0 is finalized, `mendsNumbers` is false, and the caller must POST each partition's claims.
      parameters:
        - {name: confirm, in: query, required: true, description: The site's name, schema: {type: string}}
        - {name: acceptLoss, in: query, description: "Must be true, since any waiver may lose acknowledged changes. Without it, the 409 says whether anything could be waived.", schema: {type: boolean}}
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/finalize:
    post:
      operationId: v1ClusterFinalizePost
      x-roles: [operator]
      summary: End an upgrade by raising the feature level. No host can be rolled back afterwards
      description: 409 means that nothing was done, and names what is in the way. After 503 the level may be rising, so repeat the call. The answer has the `level`, and the processes that are `absent`.
      parameters:
        - {name: without, in: query, description: "Sites and processes, between commas, that may be silent. They can return only with this release.", schema: {type: string}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{partition}/claims:
    parameters: [{$ref: "#/components/parameters/partition"}]
    post:
      operationId: v1PartitionsPartitionClaimsPost
      x-roles: [operator]
      summary: Have the numbers of a partition's subscribers lead to them again, after changes were lost
      description: The answer counts those `checked` and `restored`. `shared` lists each `msisdn` that both its `holder` and an `other` IMSI have.
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{partition}/compare:
    parameters: [{$ref: "#/components/parameters/partition"}]
    post:
      operationId: v1PartitionsPartitionComparePost
      x-roles: [operator]
      summary: Compare a partition's replicas now, as the nodes do every minute or so
      description: The answer lists the `sites` that took part, says whether any `differs`, names the `oddSite` if two others agree, and words that as a `finding`. The call can take 25 s.
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{partition}/sites/{site}/rebuild:
    parameters: [{$ref: "#/components/parameters/partition"}, {$ref: "#/components/parameters/site"}]
    post:
      operationId: v1PartitionsPartitionSitesSiteRebuildPost
      x-roles: [operator]
      summary: Replace a replica that differs from the two others with a copy of theirs
      description: It compares them first. 409 means that nothing was done, since the site is not the odd one out or another is away. After 503 the rebuild may go on. The answer is that of a comparison afterwards.
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/faults:
    get:
      operationId: v1FaultsGet
      x-roles: [backup, operator, read-only]
      summary: List the entries that have made the code throw
      description: Each of the `faults` has its `partition`, `entry`, `kind`, `subject`, `state`, the `site` that has halted there, and how many entries are `kept`.
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{partition}/faults/{entry}/set-aside:
    parameters: [{$ref: "#/components/parameters/partition"}, {$ref: "#/components/parameters/entry"}]
    post:
      operationId: v1PartitionsPartitionFaultsEntrySetAsidePost
      x-roles: [operator]
      summary: Set aside an entry at which a partition has halted, where the nodes would not do so unasked
      description: 409 means that nothing was done, since a site may have applied it. The call can take 20 s.
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{partition}/faults/{entry}/resume:
    parameters: [{$ref: "#/components/parameters/partition"}, {$ref: "#/components/parameters/entry"}]
    post:
      operationId: v1PartitionsPartitionFaultsEntryResumePost
      x-roles: [operator]
      summary: Apply the entries that were kept, and serve their subscriber again
      description: If one throws again, the answer is 503, the partition halts for some seconds, and the subscriber stays set aside. If a kept write is refused, the answer is 409, and it stays too.
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/partitions/{partition}/faults/{entry}/discard:
    parameters: [{$ref: "#/components/parameters/partition"}, {$ref: "#/components/parameters/entry"}]
    post:
      operationId: v1PartitionsPartitionFaultsEntryDiscardPost
      x-roles: [operator]
      summary: Drop the entries that were kept, and serve their subscriber again
      description: One that release 0.9.0 has kept may have been acknowledged. If it hands out SQNs or is a step of a swap, it is applied instead.
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/peers/{host}/notices:
    parameters:
      - {name: host, in: path, required: true, description: The peer's Origin-Host or an AMF's name, schema: {type: string}}
    delete:
      operationId: v1PeersHostNoticesDelete
      x-roles: [operator]
      summary: Drop the notices that are owed to a peer that is gone for good
      description: The answer has the number `dropped`, which is a lower bound unless `exact` is true.
      parameters:
        - {name: confirm, in: query, required: true, description: The peer's name, schema: {type: string}}
      responses:
        "200": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit/{partition}:
    parameters: [{$ref: "#/components/parameters/partition"}]
    get:
      operationId: v1AuditPartitionGet
      x-roles: [operator, read-only]
      summary: Compare the three sites' copies of a partition, and list its static addresses with their faults
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    post:
      operationId: v1BackupPost
      x-roles: [backup, operator]
      x-changes-nothing: true
      summary: Stream a backup, encrypted to the agent's backup key
      description: A local one is dated when its copy was last known to be current. The header Hss-Copy-Age says how many seconds ago that was.
      parameters:
        - {$ref: "#/components/parameters/local"}
        - {name: Hss-Ledgers, in: header, description: "The ids of the ledgers in which the caller enters its backups, between commas. The cluster remembers them", schema: {type: string}}
        - {name: Hss-Reads-Format-5, in: header, description: "Without it, the file's header has version 4 at most, as a follower of 0.8.0 needs. The contents are the same", schema: {type: boolean}}
        - {name: Hss-Reads-Format-6, in: header, description: "Without it, the file's header has version 5 at most, as a follower of 0.8.1 needs. The contents are the same", schema: {type: boolean}}
        - {name: Hss-Reads-Format-7, in: header, description: "Without it, the file's header has version 6 at most, as a follower of 0.9.0 needs. The contents are the same", schema: {type: boolean}}
        - {name: ageSeconds, in: query, description: "With local, the time since the site was cut off, or more. Without it, a site whose node has restarted since answers 409", schema: {type: integer, minimum: 0, maximum: 1000000000}}
      responses:
        "200": {description: Done, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers/{imsi}/cancel:
    parameters: [{$ref: "#/components/parameters/imsi"}]
    post:
      operationId: v1SubscribersImsiCancelPost
      x-roles: [care, provisioning, operator]
      x-tenants: true
      summary: Detach the phone, and list the MMEs that are being told
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MmeList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlocated:
    delete:
      operationId: v1UnlocatedDelete
      x-roles: [operator]
      summary: Declare that every attached phone has registered here
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MmeList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/cursor:
    get:
      operationId: v1BackupCursorGet
      x-roles: [backup, operator]
      summary: The cluster's id, and the cursor that a continuous backup takes before a full one
      parameters:
        - {name: Hss-Ledgers, in: header, description: "The ids of the ledgers in which the caller enters its backups, between commas. The cluster remembers them", schema: {type: string}}
      responses:
        "200": {description: "cluster and cursor", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1BackupCursorDelete
      x-roles: [backup, operator]
      summary: Say that a continuous backup follows no more, which ends its alarms and frees the cards that wait for it
      parameters:
        - {name: follower, in: query, description: "The number in its folder's file 'follower'. Without it, all are ended", schema: {type: string}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/ledger:
    delete:
      operationId: v1BackupLedgerDelete
      x-roles: [operator]
      summary: Say that no backup of a ledger will be restored, so that the restores of later backups do not demand it
      parameters:
        - {name: id, in: query, required: true, description: "The number after 'ledger-' in its file", schema: {type: string}}
      responses:
        "200": {description: The ledgers that are left, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup/changes:
    get:
      operationId: v1BackupChangesGet
      x-roles: [backup, operator]
      x-polled: true
      summary: >-
        The next piece of a continuous backup, encrypted as a backup is. The call tells the cluster that all
        before the cursor is on the follower's disk, so a read-only token will not do. After 409, take a full backup
      parameters:
        - {name: cursor, in: query, required: true, schema: {type: string}}
        - {name: Hss-Ledgers, in: header, description: "The ids of the ledgers in which the caller enters its backups, between commas. The cluster remembers them", schema: {type: string}}
        - {name: Hss-Follower, in: header, description: "The number of the caller's folder", schema: {type: string}}
        - {name: label, in: query, description: Sealed into the piece, schema: {type: string}}
      responses:
        "200": {description: "sealed (base64), cursor, whole and fullBackupDue", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/surcharge:
    get:
      operationId: v1SurchargeGet
      x-roles: [provisioning, operator, read-only]
      summary: The SEQs that are added to every written sqn, since a restore or a waiver
      responses:
        "200": {description: The highest of any partition, content: {application/json: {schema: {$ref: "#/components/schemas/Surcharge"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: v1SurchargeDelete
      x-roles: [operator]
      summary: Declare that no subscriber or sqn that a restore or a waiver lost will be written again
      responses:
        "200": {description: The highest of any partition, content: {application/json: {schema: {$ref: "#/components/schemas/Surcharge"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/id:
    get:
      operationId: v1ClusterIdGet
      x-roles: [provisioning, operator, read-only]
      summary: A random id, which tells this cluster from one that was founded from the same files
      responses:
        "200": {description: The same at every site, content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}, undos: {type: integer}, restored: {type: boolean, description: Whether a restore into this cluster has run to its end}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/surcharge/partitions:
    get:
      operationId: v1SurchargePartitionsGet
      x-roles: [provisioning, operator, read-only]
      summary: Each partition's surcharge. A restore or a waiver raises the totalSeqs of those that it touches
      responses:
        "200": {description: In the order of the partitions, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Surcharge"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: v1ChangesGet
      x-roles: [feed, provisioning, operator, read-only]
      x-streams: true
      summary: The change feed, in order for each subscriber and at least once
      parameters:
        - {name: cursor, in: query, description: "From a line of any site, or 'now'. Without one, the whole state comes first", schema: {type: string}}
        - {name: include, in: query, description: "Also registrations, or only those with another device. A cursor remembers it", schema: {type: string, enum: [registrations, devices]}}
        - {name: follow, in: query, description: "Keep the answer open once the reader is current", schema: {type: boolean}}
      responses:
        "200": {description: A ChangeLine on each line, content: {application/x-ndjson: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cancels:
    get:
      operationId: v1CancelsGet
      x-roles: [operator, read-only]
      summary: The cancels and bars of these IMSIs that their MMEs have yet to accept, at most 4,096 for each partition
      parameters:
        - {name: prefix, in: query, required: true, schema: {type: array, items: {type: string}}}
      responses:
        "200": {description: "By MME: owed has those that are being sent, held those that are routed away, and unlisted the number of the rest", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/reset:
    get:
      operationId: v1ResetGet
      x-roles: [operator, read-only]
      summary: This agent's name, those of all agents, and its routes to another HSS that overlap the prefixes
      parameters:
        - {name: gapMillis, in: query, description: "Only checked, so that the query of a POST can be tried first", schema: {type: integer, minimum: 1, maximum: 600000}}
        - {name: prefix, in: query, schema: {type: array, items: {type: string}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: v1ResetPost
      x-roles: [operator]
      summary: Send a Reset to each MME that this agent can reach, and answer at the end
      parameters:
        - {name: release, in: query, description: "Drop the registrations of routed ranges. Give it only if every agent has those routes", schema: {type: boolean}}
        - {name: gapMillis, in: query, schema: {type: integer, minimum: 1, maximum: 600000, default: 1000}}
        - {name: prefix, in: query, schema: {type: array, items: {type: string}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    ofProfile: {name: profile, in: query, schema: {type: string}}
    ofBar: {name: barred, in: query, schema: {type: boolean}}
    ofStatus: {name: status, in: query, schema: {type: string, enum: [active, stock, swapping, swapped]}}
    ofMme: {name: mme, in: query, description: The registered MME's host name, schema: {type: string}}
    ofPrefix: {name: prefix, in: query, description: The IMSI's first digits, schema: {type: string}}
    ofNumberPrefix: {name: numberPrefix, in: query, description: The number's first digits, schema: {type: string}}
    ofIccid: {name: iccid, in: query, schema: {type: string}}
    imsi: {name: imsi, in: path, required: true, schema: {type: string, pattern: "^[0-9]{6,15}$"}}
    msisdn: {name: msisdn, in: path, required: true, schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    apn: {name: apn, in: path, required: true, schema: {type: string}}
    site: {name: site, in: path, required: true, schema: {type: string}}
    entry: {name: entry, in: path, required: true, description: Its index in the log, schema: {type: integer, format: int64}}
    partition: {name: partition, in: path, required: true, schema: {type: integer}}
    verbatim: {name: verbatim, in: query, description: "For a restore: take values that provisioning refuses", schema: {type: boolean}}
    local: {name: local, in: query, description: "Read the copy at this agent's site, which needs no other site and may be stale", schema: {type: boolean}}
    ifMatch: {name: If-Match, in: header, description: An ETag, schema: {type: string}}
  responses:
    Error:
      description: >
        400 bad input, 401 no valid token, 403 beyond the token's rights, 404 not found, 409 a conflict such
        as a number that is taken, 412 a failed condition, 413 a body over 64 KiB, 503 try again.
        A subscriber's Sh data and owed notices may take its body to 256 KiB. An agreement may have 1 MiB, and
        a line of a bulk load 256 KiB. A whole catalogue may be as large as its items need.
      headers:
        Hss-Refusal: {description: "The status again. A failure without it is not the agent's, and leaves a change in doubt", schema: {type: integer}}
      content: {application/json: {schema: {type: object, properties: {error: {type: string}}}}}
  # A generated client sends each default, and a Java one an empty list or map for each that is unset.
  # So no field of a request has a default, and each optional list or map is a $ref inside an allOf.
  schemas:
    Token:
      type: object
      required: [name, role, expires]
      properties:
        name: {type: string}
        role: {type: string, enum: [monitor, care, export, feed, provisioning, backup, operator]}
        expires: {type: string, format: date-time, description: No later than the expiry of the caller's token}
        imsiPrefixes: {allOf: [{$ref: "#/components/schemas/ImsiPrefixes"}], maxItems: 16, description: "For care and provisioning. Leave it out for all subscribers"}
        grants: {allOf: [{$ref: "#/components/schemas/Texts"}], maxItems: 256, description: "What a tenant may give its subscribers: msisdn:PREFIX, iccid:PREFIX, address:RANGE, profile:NAME, apn:NAME, agreement:NAME, rate:BITS, KIND:* or *. Leave it out for nothing"}
        createdBy: {type: string, readOnly: true}
        secret: {type: string, readOnly: true}
    Surcharge:
      type: object
      required: [seqs, totalSeqs]
      properties:
        seqs: {type: integer, format: int64, minimum: 0}
        totalSeqs: {type: integer, format: int64, minimum: 0, description: Includes what was ended}
    MmeList:
      type: object
      required: [mmes]
      properties:
        mmes: {type: array, items: {type: object, required: [host, realm], properties: {host: {type: string}, realm: {type: string}}}}
    Key: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
    Addresses: {type: object, description: "For each APN name, an IP address, or an IPv4 and an IPv6 one with a comma between", additionalProperties: {type: string}}
    ImsData:
      type: object
      description: What the IMS has written. Lists and searches leave it out, and a write without it keeps it
      properties:
        repositoryData: {allOf: [{$ref: "#/components/schemas/RepositoryData"}]}
        stnSr: {type: string, description: "It replaces the profile's. Empty, it gives that back"}
        subscriptions: {allOf: [{$ref: "#/components/schemas/Subscriptions"}]}
        registration:
          type: object
          description: A write sets it only for a subscriber that has never had an S-CSCF in this cluster
          properties:
            state: {type: string, enum: [authenticating, registered, unregistered]}
            scscf: {type: string}
            host: {type: string}
            realm: {type: string}
            told: {type: object, description: "Only a restore writes it: the IMS service as the S-CSCF last heard it"}
        servingNodes: {allOf: [{$ref: "#/components/schemas/ServingNodes"}]}
    SubscriberWrite:
      type: object
      properties:
        imsi: {type: string}
        msisdn: {type: string, description: Up to 15 digits from the country code on; empty for none}
        k: {$ref: "#/components/schemas/Key"}
        op: {$ref: "#/components/schemas/Key"}
        opc: {$ref: "#/components/schemas/Key"}
        amf: {type: string, pattern: "^[0-9a-fA-F]{4}$", description: 8000 for a new subscriber}
        sqn: {type: integer, format: int64, description: "The highest SQN used so far. The stored one never falls, and one that this cluster showed raises nothing"}
        profile: {type: string}
        barred: {type: boolean}
        staticAddresses: {allOf: [{$ref: "#/components/schemas/Addresses"}]}
        extraApns: {allOf: [{$ref: "#/components/schemas/ExtraApns"}]}
        extraBarring: {allOf: [{$ref: "#/components/schemas/Barring"}]}
        roaming: {$ref: "#/components/schemas/Roaming"}
        uplinkBitsPerSecond: {$ref: "#/components/schemas/OwnRate"}
        downlinkBitsPerSecond: {$ref: "#/components/schemas/OwnRate"}
        iccid: {type: string, description: 18 to 20 digits that begin with 89}
        status: {$ref: "#/components/schemas/SimStatus"}
        swappedTo: {type: string, description: "The new SIM's IMSI, which a swap sets"}
        ims: {$ref: "#/components/schemas/ImsData"}
        line: {type: integer, format: int64, description: "In a bulk load, the number that an error reports"}
        version: {type: integer, description: "Read-only. It is passed over in an answer that is sent back, and refused elsewhere"}
        state: {type: object, description: The same}
        ifStored:
          type: object
          description: Only in a bulk merge. The row is refused unless this holds for the record that it would change
          properties:
            exists: {type: boolean, description: "Only true, which says that the row adds nobody"}
            profiles: {allOf: [{$ref: "#/components/schemas/Texts"}], description: The only ones that the row may replace}
            staticAddresses: {allOf: [{$ref: "#/components/schemas/AddressesList"}], description: The only sets that the row may replace}
    Subscriber:
      type: object
      properties:
        imsi: {type: string}
        msisdn: {type: string}
        amf: {type: string}
        sqn: {type: integer, format: int64, description: An SQN that no site has passed}
        profile: {type: string}
        barred: {type: boolean}
        staticAddresses: {$ref: "#/components/schemas/Addresses"}
        extraApns: {$ref: "#/components/schemas/ExtraApns"}
        extraBarring: {$ref: "#/components/schemas/Barring"}
        roaming: {$ref: "#/components/schemas/Roaming"}
        uplinkBitsPerSecond: {$ref: "#/components/schemas/OwnRate"}
        downlinkBitsPerSecond: {$ref: "#/components/schemas/OwnRate"}
        iccid: {type: string, description: 18 to 20 digits that begin with 89}
        status: {$ref: "#/components/schemas/SimStatus"}
        swappedTo: {type: string, description: "The new SIM's IMSI, which a swap sets"}
        version: {type: integer}
        state:
          type: object
          properties:
            mme: {type: string}
            registeredForSms: {type: boolean}
            purged: {type: boolean}
            nextSeq: {type: integer, format: int64}
            noticesOwed: {type: array, items: {type: string}}
            waitingCentres: {type: array, items: {type: string}}
            scscf: {type: string, description: "The S-CSCF's SIP URI. Lists and searches leave it out"}
            imsState: {type: string, enum: [authenticating, registered, unregistered]}
            ims: {$ref: "#/components/schemas/ImsData"}
            checksum: {type: string, description: "Shows an edit of the state when the answer is sent back, which then gets 400"}
            imeisv: {type: string, description: "16 digits, or 14 if the MME sent no software version"}
            visitedPlmn: {type: string, description: MCC and MNC}
            rat: {type: string}
            registeredAt: {type: string, format: date-time}
            lastRefusal:
              type: object
              properties: {time: {type: string, format: date-time}, result: {type: integer}, reason: {type: string}, mme: {type: string}, visitedPlmn: {type: string}, rat: {type: string}}
    ChangeLine:
      type: object
      required: [type]
      properties:
        type:
          type: string
          enum: [subscriber, registration, item, catalogue, cursor, behind, reset, current, error]
          description: "After behind, states take the place of some events. After reset, the whole state replaces all that the reader has. Current ends both"
        event: {type: string, enum: [added, changed, deleted, registered, purged, ended, stored]}
        time: {type: string, format: date-time}
        index: {type: integer, format: int64, description: "Orders one subscriber's lines, until a reset"}
        catchUp: {type: boolean, description: "A state, which stands for any number of events"}
        imsi: {type: string}
        subscriber: {type: object, description: "A Subscriber without imsi, sqn, version and state"}
        keysChanged: {type: boolean}
        mme: {type: string}
        visitedPlmn: {type: string}
        rat: {type: string}
        registeredAt: {type: string, format: date-time}
        imeisv: {type: string}
        deviceChanged: {type: boolean}
        previousImeisv: {type: string}
        collection: {type: string, enum: [profiles, apns, roaming, ims]}
        name: {type: string}
        item: {type: object, description: "As a GET of it gives it"}
        catalogue: {$ref: "#/components/schemas/Catalogue"}
        cursor: {type: string, description: Save it once the lines before it are handled}
        completeAt: {type: string, format: date-time, description: The reader has every change that was acknowledged before then}
        error: {type: string}
    Written:
      type: object
      properties: {imsi: {type: string}, version: {type: integer}, created: {type: boolean}}
    Page:
      type: object
      properties:
        subscribers: {type: array, items: {$ref: "#/components/schemas/Subscriber"}}
        next: {type: string, description: The next page's cursor; absent on the last. A page may be shorter than the limit and not be the last}
        withheld: {type: array, description: "The IMSIs that are left out, since a bug withholds their present state. Several pages may name one", items: {type: string}}
    BulkResult:
      type: object
      properties:
        created: {type: integer, format: int64}
        updated: {type: integer, format: int64}
        kept: {type: integer, format: int64}
        failed: {type: integer, format: int64}
        errors:
          type: array
          maxItems: 500000
          items: {type: object, properties: {line: {type: integer, format: int64}, error: {type: string}}}
    Profile:
      type: object
      properties:
        name: {type: string}
        uplinkBitsPerSecond: {type: integer, format: int64, description: By default 100000000}
        downlinkBitsPerSecond: {type: integer, format: int64, description: By default 200000000}
        accessRestrictions: {type: integer, description: "The bits of Access-Restriction-Data. By default 0"}
        deniedRats: {allOf: [{$ref: "#/components/schemas/Rats"}]}
        roaming: {$ref: "#/components/schemas/Roaming"}
        sms: {type: boolean, description: By default true}
        ims: {type: string, description: "The name of an IMS service. Without one, Cx does not know the subscribers"}
        periodicUpdateSeconds: {type: integer, description: By default 3240}
        apns: {allOf: [{$ref: "#/components/schemas/ApnList"}], maxItems: 50, description: The first is the default}
        extraApns: {allOf: [{$ref: "#/components/schemas/ExtraApns"}]}
        chargingCharacteristics: {$ref: "#/components/schemas/FourHexDigits"}
        apnOiReplacement: {$ref: "#/components/schemas/Domain"}
        stnSr: {type: string, description: Up to 15 digits from the country code on}
        smsGateway: {type: string, description: "The host name of the IP-SM-GW that takes the texts, unless another has registered"}
        smsGatewayNumber: {type: string, description: That gateway's number}
        denyWifi: {type: boolean, description: Whether SWx refuses the subscribers}
        deny5g: {type: boolean, description: Whether a 5G core is refused the subscribers}
        slices: {allOf: [{$ref: "#/components/schemas/Slices"}]}
        mpsPriority: {allOf: [{$ref: "#/components/schemas/MpsPriority"}]}
        barring: {allOf: [{$ref: "#/components/schemas/Barring"}]}
        zoneCodes: {allOf: [{$ref: "#/components/schemas/FourHexDigitsList"}], maxItems: 10}
        rfsp: {type: integer, minimum: 1, maximum: 256}
        ueUsageType: {type: integer, minimum: 0, maximum: 255}
        edrx: {allOf: [{$ref: "#/components/schemas/Edrx"}]}
    Slices:
      type: array
      maxItems: 8
      description: "5G's slices, each an SST or SST-SD. A profile's default is 1, and an APN's is all of its profile's"
      items: {type: string, pattern: "^[0-9]{1,3}(-[0-9a-fA-F]{6})?$"}
    ExtraApns: {type: array, maxItems: 16, description: Names of APNs in the catalogue, items: {type: string}}
    Roaming:
      description: "Everywhere, nowhere, or by the agreement of this name. A profile's default is true. A subscriber's overrides it, unless it is empty"
      # A Java client fails on a oneOf, since it can read true as a string too.
      anyOf: [{type: boolean}, {type: string}]
    SimStatus: {type: string, enum: [active, stock, swapping, swapped], description: A new subscriber is active unless this says otherwise}
    OwnRate:
      description: In place of the profile's. An empty string removes it
      anyOf: [{type: integer, format: int64, minimum: 1}, {type: string, maxLength: 0}]
    FourHexDigits: {type: string, pattern: "^[0-9a-fA-F]{4}$"}
    Domain: {type: string, maxLength: 100}
    Rats:
      type: array
      description: The bits of Access-Restriction-Data by name. A profile that also has accessRestrictions must say the same in both
      items:
        type: string
        enum: [utran, geran, gan, i-hspa, wb-eutran, non-3gpp-handover, nb-iot, enhanced-coverage, nr-secondary, unlicensed-secondary,
               nr, lte-m, wb-eutran-except-lte-m, wb-eutran-leo, wb-eutran-meo, wb-eutran-geo, wb-eutran-othersat,
               nb-iot-leo, nb-iot-meo, nb-iot-geo, nb-iot-othersat, lte-m-leo, lte-m-meo, lte-m-geo, lte-m-othersat,
               nr-leo, nr-meo, nr-geo, nr-othersat, nr-redcap, nr-eredcap]
    Agreement:
      type: object
      required: [default]
      properties:
        name: {type: string}
        default: {type: string, enum: [allow, deny], description: For the networks that no partner has}
        partners: {allOf: [{$ref: "#/components/schemas/PartnerList"}]}
    Partner:
      type: object
      required: [plmns]
      properties:
        plmns: {type: array, maxItems: 2000, description: No other partner may have one of them, items: {type: string, pattern: "^[0-9]{5,6}$"}}
        deny: {type: boolean, description: By default false}
        apns: {allOf: [{$ref: "#/components/schemas/Texts"}], minItems: 1, maxItems: 100, description: The only ones that are sent there. Absent for all}
        maxUplink: {type: integer, format: int64, minimum: 1, description: "In bit/s, for the subscriber and each APN"}
        maxDownlink: {type: integer, format: int64, minimum: 1}
        deniedRats: {allOf: [{$ref: "#/components/schemas/Rats"}]}
        localBreakout: {allOf: [{$ref: "#/components/schemas/Texts"}], maxItems: 100, description: The APNs that may use the partner's gateways}
    Apn:
      type: object
      properties:
        name: {type: string}
        contextId: {type: integer, description: "Kept by name, or the next free one"}
        pdnType: {type: string, enum: [ipv4, ipv6, ipv4v6, ipv4-or-ipv6, non-ip], description: By default ipv4v6}
        qci: {type: integer, minimum: 1, maximum: 254, description: "Not a GBR class. By default 9"}
        priorityLevel: {type: integer, minimum: 1, maximum: 15, description: By default 8}
        mayPreempt: {type: boolean, description: By default false}
        preemptable: {type: boolean, description: By default true}
        uplinkBitsPerSecond: {type: integer, format: int64, description: By default 100000000}
        downlinkBitsPerSecond: {type: integer, format: int64, description: By default 200000000}
        chargingCharacteristics: {$ref: "#/components/schemas/FourHexDigits"}
        apnOiReplacement: {$ref: "#/components/schemas/Domain"}
        localBreakout: {type: boolean, description: "In every visited network. By default false"}
        gateway: {type: string, description: "A static PDN gateway, as an IP address or a host name"}
        scefId: {$ref: "#/components/schemas/Domain"}
        slices: {allOf: [{$ref: "#/components/schemas/Slices"}]}
        interworking: {type: boolean, description: Whether a session may move between LTE and 5G}
        scefRealm: {$ref: "#/components/schemas/Domain"}
    ImsService:
      type: object
      required: [domain]
      properties:
        name: {type: string}
        domain: {type: string, description: "The home domain, of the identities that come from the IMSI"}
        numberDomain: {type: string, description: "The domain of the number's SIP URI; by default, the home domain"}
        mandatoryCapabilities: {allOf: [{$ref: "#/components/schemas/Numbers"}], maxItems: 32}
        optionalCapabilities: {allOf: [{$ref: "#/components/schemas/Numbers"}], maxItems: 32}
        servers: {allOf: [{$ref: "#/components/schemas/Texts"}], maxItems: 32, description: The SIP URIs of S-CSCFs that the I-CSCF is to prefer}
        visitedNetworks: {allOf: [{$ref: "#/components/schemas/Texts"}], maxItems: 1000, description: "Where a phone may register, beside the home domain; with none, anywhere"}
        onlineCharging: {allOf: [{$ref: "#/components/schemas/Texts"}], maxItems: 2, description: Diameter URIs}
        offlineCharging: {allOf: [{$ref: "#/components/schemas/Texts"}], maxItems: 2, description: Diameter URIs}
        filterCriteria: {allOf: [{$ref: "#/components/schemas/Texts"}], description: "InitialFilterCriteria elements (TS 29.228 annex E), of 48,000 bytes in all"}
    Catalogue:
      type: object
      properties:
        apns: {allOf: [{$ref: "#/components/schemas/ApnList"}]}
        roaming: {allOf: [{$ref: "#/components/schemas/AgreementList"}]}
        ims: {allOf: [{$ref: "#/components/schemas/ImsServiceList"}]}
        profiles: {allOf: [{$ref: "#/components/schemas/ProfileList"}]}
        incomplete: {allOf: [{$ref: "#/components/schemas/Texts"}], description: Items whose last change was interrupted}
    ImsiPrefixes: {type: array, items: {type: string, pattern: "^[0-9]{5,15}$"}}
    Texts: {type: array, items: {type: string}}
    AddressesList: {type: array, items: {$ref: "#/components/schemas/Addresses"}}
    ApnList: {type: array, items: {$ref: "#/components/schemas/Apn"}}
    MpsPriority: {type: array, items: {type: string, enum: [cs, eps, messaging]}}
    FourHexDigitsList: {type: array, items: {$ref: "#/components/schemas/FourHexDigits"}}
    PartnerList: {type: array, items: {$ref: "#/components/schemas/Partner"}}
    Numbers: {type: array, items: {type: integer}}
    AgreementList: {type: array, items: {$ref: "#/components/schemas/Agreement"}}
    ImsServiceList: {type: array, items: {$ref: "#/components/schemas/ImsService"}}
    ProfileList: {type: array, items: {$ref: "#/components/schemas/Profile"}}
    ServingNodes:
      type: array
      description: The IP-SM-GW, AAA server, AMF and SMSF that have registered the SIM. A write sets each only if no such node has written for it in this cluster
      items:
        type: object
        properties:
          kind: {type: string, enum: [ip-sm-gw, aaa-server, amf, smsf]}
          host: {type: string, description: "For an AMF, its GUAMI, as in amf-00101-cafe00"}
          realm: {type: string}
          number: {type: string}
          instanceId: {type: string, description: An AMF's}
          callback: {type: string, description: "Where an AMF's deregistration goes, with {supi} for the subscriber"}
          dataCallback: {type: string, description: The same for changes of data}
          roamingIn: {type: string, description: "The MCC and MNC of an AMF's network, unless that is the subscriber's own"}
          ratType: {type: string, description: "The radio of an AMF's registration, unless that is NR"}
          purged: {type: boolean, description: Whether an AMF has dropped the phone}
    RepositoryData:
      type: array
      maxItems: 16
      description: A write changes only those that it names
      items:
        type: object
        properties:
          serviceIndication: {type: string}
          sequenceNumber: {type: integer, description: "For a new document, 0 by default. A change needs the stored one's next, or the write gets 409"}
          serviceData: {type: string, description: "The ServiceData element with its tags, or empty to delete the document. All may have 40,000 bytes together"}
    Subscriptions:
      type: array
      maxItems: 32
      description: A write adds to them
      items:
        type: object
        properties:
          host: {type: string}
          realm: {type: string}
          publicIdentity: {type: string}
          data: {type: string, enum: [repository-data, ims-user-state, scscf-name]}
          serviceIndication: {type: string}
          expires: {type: string, format: date-time}
    Barring:
      type: array
      items:
        type: string
        enum: [roamer-home-apns, roamer-visited-apns, outgoing, international, international-except-home, inter-zonal,
               inter-zonal-except-home, international-except-home-and-inter-zonal]
    Edrx:
      type: object
      description: The eDRX value of TS 24.008 10.5.5.32, for wb-eutran, nb-iot or lte-m
      additionalProperties: {type: integer, minimum: 0, maximum: 15}
    Status:
      type: object
      properties:
        seenFrom: {type: string}
        subscribers: {type: integer, format: int64}
        sites: {type: array, description: "The counts of one that is UNREACHABLE are unknown, and read 0", items: {type: object}}
        links:
          type: array
          description: Those with an end that answers this agent
          items: {type: object, properties: {from: {type: string}, to: {type: string}, up: {type: boolean}}}
        level: {type: integer, description: "The feature level, unless no shard answers"}
        processes:
          type: array
          description: Each node and separate agent. It has a version while an upgraded node hears it
          items: {type: object, properties: {name: {type: string}, site: {type: string}, version: {type: string}}}
        owners: {type: array, description: "Each partition's owner, as an index into sites, or -1", items: {type: integer}}
        alarms:
          type: array
          items: {type: object, properties: {name: {type: string}, site: {type: string}, detail: {type: string}, action: {type: string}}}
