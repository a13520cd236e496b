# The calls that only our own commands make, chiefly for a restore. They may change in any release.
# The agent merges this file into console/openapi.yaml, and publishes only that one.
paths:
  /v1/subscribers:torn:
    get:
      x-roles: [export, provisioning, operator, backup, read-only]
      summary: For a local backup or export, the SIMs that lack a step of their swap in the copy at this agent's site
      responses:
        "200": {description: "sims (IMSIs), doubtful (those that a backup may not mend) and incomplete (there may be others)", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscribers/{imsi}/tombstone:
    parameters: [{$ref: "#/components/parameters/imsi"}]
    put:
      x-roles: [operator]
      summary: Leave the IMSI deleted, with this SQN used, as a restore does. With verbatim=true, any SQN is taken.
      parameters:
        - {$ref: "#/components/parameters/verbatim"}
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [sqn], properties: {sqn: {type: integer, format: int64}}}}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object, properties: {deleted: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlocated:
    post:
      x-roles: [operator]
      summary: Add MMEs that may serve subscribers who have not registered here
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MmeList"}}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MmeList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlocated/registrations:
    post:
      x-roles: [operator]
      summary: For a restore, give phones that have not registered here the MME that the lost cluster last knew
      requestBody:
        required: true
        description: mme (host and realm), smsNumber, features, visitedPlmn, imsis and, if known, homePlmn
        content: {application/json: {schema: {type: object}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlocated/centres:
    post:
      x-roles: [operator]
      summary: For a restore, let an SMS centre wait for phones that have no MME or, with alert, have it try them again
      requestBody:
        required: true
        description: centre (host and realm), address, alert and imsis
        content: {application/json: {schema: {type: object}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlocated/debts:
    post:
      x-roles: [operator]
      summary: Owe a peer a request for each of these subscribers, as a restore does. A CLR or an RTR is left out if the peer serves the subscriber, and a PPR if it does not.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [cause, imsis]
              properties:
                peer: {type: object, properties: {host: {type: string}, realm: {type: string}}}
                cause: {type: string, enum: [NEW_MME, PERMANENT_TERMINATION, NEW_SERVER_ASSIGNED, SERVER_CHANGE, OLD_SIM, OLD_SIM_CUT_OFF, NEW_PROFILE, NEW_DATA,
                        AAA_TERMINATION, AAA_REPLACEMENT, AAA_PROFILE, AMF_WITHDRAWAL, AMF_OLD_SIM, AMF_DATA, AMF_MOVE, AMF_ANEW, AMF_MOVE_TO_MME, AMF_ANEW_AT_MME,
                        REFUSED_TERMINATION, AAA_REFUSED_TERMINATION, UNSEEN_CUT_OFF, UNSEEN_OLD_SIM, UNSEEN_REFRESH]}
                amf: {type: object, description: "In place of the peer, for an AMF's causes. As in a subscriber's servingNodes."}
                subscription: {type: object, description: "Needed for NEW_DATA, a PNR. As in a subscriber's ims."}
                formerMsisdn: {type: string, description: For a PNR about a number that the subscriber has lost}
                homeDomain: {type: string, description: Needed for an RTR}
                numberDomain: {type: string, description: Needed for an RTR}
                imsis: {type: array, items: {type: string}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlocated/cancels:
    post:
      x-roles: [operator]
      summary: Owe one MME a cancel for each of these subscribers that has not registered here, as a restore does
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [mme, imsis]
              properties:
                mme: {type: object, properties: {host: {type: string}, realm: {type: string}}}
                imsis: {type: array, items: {type: string}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MmeList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/surcharge:
    post:
      x-roles: [operator]
      summary: Raise the surcharge to at least this, as a restore does. Every SEQ rises with the total. 409 if a continuous backup is behind for 10 s
      parameters:
        - {name: Hss-Follower, in: header, description: "The number of a folder that has a note of this restore, and is not waited for", schema: {type: string}}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Surcharge"}}}}
      responses:
        "200": {description: The highest of any partition, content: {application/json: {schema: {$ref: "#/components/schemas/Surcharge"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/restored:
    post:
      x-roles: [operator]
      summary: Say that a restore has run to its end, so that the cluster may be opened
      responses:
        "200": {description: As GET /v1/cluster/id, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/undos:
    post:
      x-roles: [operator]
      summary: Say that subscribers will be put back from a backup, so that no earlier import is resumed
      responses:
        "200": {description: "As GET /v1/cluster/id, whose undos has risen", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
