%% MMEs, SMS centres, CSCFs and application servers on OTP's diameter application, driven by the Java tests.
%%
%% Each input is a term {Id, Command}, and gets one JSON line {"id": Id, ...} in reply. Two more
%% kinds of line come unasked: {"wire": Hex} for every message received, and {"peer": Peer, ...}
%% for every request received, which is answered with success.
-module(peers).

-include_lib("diameter/include/diameter.hrl").

-export([main/1]).
-export([peer_up/3, peer_down/3, pick_peer/4, prepare_request/3, prepare_retransmit/3,
         handle_answer/4, handle_error/4, handle_request/3]).

-type peer() :: integer().
-type remote() :: {diameter_app:peer_ref(), #diameter_caps{}}.
-type command() :: {start, peer(), Host :: binary(), Realm :: binary()}
                 | {connect, peer(), inet:port_number()}
                 | {listen, peer(), inet:port_number(), Options :: [{atom(), term()}]}
                 | {connect_sctp, peer(), Address :: string(), inet:port_number(), Own :: [string()]}
                 | {listen_sctp, peer(), inet:port_number(), Own :: [string()]}
                 | {connections | stop, peer()}
                 | {answer_with, peer(), Avps :: map()}
                 | {call, peer(), Request :: atom(), Avps :: map()}.

-define(TGPP, 10415).
-define(LOOPBACK, {127, 0, 0, 1}).
-define(PATIENCE_MILLIS, 20000).

-spec main([Folder :: string()]) -> no_return().
main([Folder]) ->
    [load(filename:join(Folder, Name)) || Name <- ["ietf.dia", "tgpp.dia", "s6a.dia", "s6c.dia", "cx.dia", "sh.dia",
                 "slh.dia", "swx.dia"]],
    ok = ssl:start(),
    ok = diameter:start(),
    serve().

-spec load(file:filename()) -> {module, module()}.
load(File) ->
    {ok, [Forms]} = diameter_make:codec(File, [return, forms]),
    {ok, Module, Code} = compile:forms(Forms, [no_copt, no_ssa_opt]),
    {module, Module} = code:load_binary(Module, File, Code).

-spec serve() -> no_return().
serve() ->
    case io:read("") of
        {ok, {Id, Command}} ->
            spawn(fun() -> emit((attempt(Command))#{id => Id}) end),
            serve();
        eof ->
            halt()
    end.

-spec attempt(command()) -> map().
attempt(Command) ->
    try
        run(Command)
    catch
        _:Reason -> #{errors => [text(Reason)]}
    end.

-spec run(command()) -> map().
run({start, Peer, Host, Realm}) ->
    ok = diameter:start_service(Peer, service(Host, Realm)),
    #{};
run({connections, Peer}) ->
    #{count => length([C || C <- diameter:service_info(Peer, connections),
                            {watchdog, {_, _, okay}} <- C])};
run({connect, Peer, Port}) ->
    connect(Peer, transport([{raddr, ?LOOPBACK}, {rport, Port}]));
run({connect_sctp, Peer, Address, Port, Own}) ->
    connect(Peer, sctp(Own, [{raddr, Address}, {rport, Port}]));
run({listen_sctp, Peer, Port, Own}) ->
    {ok, Ref} = diameter:add_transport(Peer, {listen, sctp(Own, [{port, Port}])}),
    await(fun() -> diameter_sctp:ports(Ref) /= [] end, ?PATIENCE_MILLIS);
run({listen, Peer, Port, Options}) ->
    Transport = transport([{port, Port}, {reuseaddr, true} | Options]),
    {ok, Ref} = diameter:add_transport(Peer, {listen, Transport}),
    await(fun() -> diameter_tcp:ports(Ref) /= [] end, ?PATIENCE_MILLIS);
run({answer_with, Peer, Avps}) ->
    persistent_term:put({answer, Peer}, Avps),
    #{};
run({stop, Peer}) ->
    _ = diameter:stop_service(Peer),
    #{};
run({call, Peer, Request, Avps}) ->
    %% A peer that has announced features repeats them in its answers.
    [persistent_term:put({features, Peer}, Features) || #{'Supported-Features' := Features} <- [Avps]],
    Named = case Avps of
                #{'Vendor-Specific-Application-Id' := [#{'Auth-Application-Id' := [16777265]}]} -> swx;
                _ -> other
            end,
    Application = if Request == 'SRR'; Request == 'RDR'; Request == 'ALR' -> s6c;
                     Request == 'MAR' orelse Request == 'SAR', Named == swx -> swx;
                     Request == 'UAR'; Request == 'MAR'; Request == 'SAR'; Request == 'LIR' -> cx;
                     is_map_key('User-Identity', Avps) -> sh;
                     Request == 'RIR' -> slh;
                     true -> s6a
                  end,
    #{} = diameter:call(Peer, Application, [Request | Avps], [{timeout, ?PATIENCE_MILLIS}]).

-spec connect(peer(), [diameter:transport_opt()]) -> map().
connect(Peer, Transport) ->
    true = diameter:subscribe(Peer),
    {ok, _} = diameter:add_transport(Peer, {connect, Transport}),
    receive
        #diameter_event{info = Up} when element(1, Up) == up ->
            {_, #diameter_caps{host_ip_address = {_, Addresses}}} = element(3, Up),
            #{addresses => Addresses};
        #diameter_event{info = {closed, _, Reason, _}} -> error(Reason)
    after ?PATIENCE_MILLIS -> error(no_connection)
    end.

-spec await(fun(() -> boolean()), integer()) -> map().
await(Condition, LeftMillis) when LeftMillis > 0 ->
    case Condition() of
        true -> #{};
        false -> timer:sleep(10), await(Condition, LeftMillis - 10)
    end.

%% Arities are enforced on what we receive alone, so that a test can send a faulty request.
-spec service(binary(), binary()) -> [diameter:service_opt()].
service(Host, Realm) ->
    [{'Origin-Host', Host}, {'Origin-Realm', Realm}, {'Vendor-Id', 0},
     {'Product-Name', "Erlang/OTP"}, {'Supported-Vendor-Id', [?TGPP]},
     {'Vendor-Specific-Application-Id',
      [[{'Vendor-Id', ?TGPP}, {'Auth-Application-Id', [App:id()]}] || App <- [s6a, s6c, cx, sh, slh, swx]]},
     {decode_format, map}, {string_decode, false}, {strict_arities, decode}, {strict_mbit, true},
     {restrict_connections, false}
     | [{application, [{alias, Dictionary}, {dictionary, Dictionary}, {module, ?MODULE},
                       {answer_errors, callback}, {request_errors, callback}]}
        || Dictionary <- [diameter_gen_base_rfc6733, s6a, s6c, cx, sh, slh, swx]]].

-spec transport([{atom(), term()}]) -> [diameter:transport_opt()].
transport(Options) ->
    [{transport_module, diameter_tcp},
     {transport_config, [{ip, ?LOOPBACK}, {nodelay, true}, {message_cb, fun tap/2} | Options]}].

-spec sctp([string()], [{atom(), term()}]) -> [diameter:transport_opt()].
sctp(Own, Options) ->
    [{transport_module, diameter_sctp},
     {transport_config, [{ip, Address} || Address <- Own] ++ [{sctp_nodelay, true} | Options]}].

-spec tap(recv | send | ack, binary() | false) -> [binary()].
tap(recv, Bytes) -> emit(#{wire => Bytes}), [Bytes];
tap(send, Bytes) -> [Bytes];
tap(ack, _) -> [].

%% The callbacks of diameter_app(3).

-spec peer_up(peer(), remote(), State) -> State.
peer_up(_, _, State) -> State.

-spec peer_down(peer(), remote(), State) -> State.
peer_down(_, _, State) -> State.

-spec pick_peer([remote()], [remote()], peer(), term()) -> {ok, remote()}.
pick_peer([Remote | _], _, _, _) -> {ok, Remote}.

-spec prepare_request(#diameter_packet{}, peer(), remote()) -> {send, diameter_codec:message()}.
prepare_request(#diameter_packet{msg = [Name | Avps]}, _, {_, Caps}) ->
    {Host, _} = Caps#diameter_caps.origin_host,
    Common = (common(Caps))#{'Session-Id' => [diameter:session_id(Host)]},
    {send, [Name | maps:merge(Common, Avps)]}.

-spec prepare_retransmit(#diameter_packet{}, peer(), remote()) -> discard.
prepare_retransmit(_, _, _) -> discard.

-spec handle_answer(#diameter_packet{}, term(), peer(), remote()) -> map().
handle_answer(Packet, _, _, _) -> describe(Packet).

-spec handle_error(term(), term(), peer(), remote()) -> map().
handle_error(Reason, _, _, _) -> #{errors => [text(Reason)]}.

-spec handle_request(#diameter_packet{}, peer(), remote()) -> {reply, diameter_codec:message()}.
handle_request(#diameter_packet{msg = [Name | Avps]} = Packet, Peer, {_, Caps}) ->
    emit((describe(Packet))#{peer => Peer}),
    Answer = list_to_atom(lists:droplast(atom_to_list(Name)) ++ "A"),
    Usual = (common(Caps))#{'Session-Id' => [maps:get('Session-Id', Avps)],
                            'Supported-Features' => persistent_term:get({features, Peer}, []),
                            'Vendor-Specific-Application-Id' => [Id || #{'Vendor-Specific-Application-Id' := #{} = Id} <- [Avps]],
                            'Result-Code' => [2001]},
    {reply, [Answer | maps:merge(Usual, persistent_term:get({answer, Peer}, #{}))]}.

-spec common(#diameter_caps{}) -> map().
common(#diameter_caps{origin_host = {Host, _}, origin_realm = {Realm, _}}) ->
    #{'Origin-Host' => [Host], 'Origin-Realm' => [Realm], 'Auth-Session-State' => [1]}.

-spec describe(#diameter_packet{}) -> map().
describe(#diameter_packet{msg = [Name | Avps], errors = Errors}) ->
    #{name => Name, avps => Avps, errors => lists:map(fun text/1, Errors)}.

%% Output.

-spec emit(map()) -> ok.
emit(Line) -> io:put_chars([json(Line), $\n]).

-spec text(term()) -> binary().
text(Term) -> iolist_to_binary(io_lib:format("~0p", [Term])).

%% Octets and text alike become hex. An AVP outside the grammar, as in Failed-AVP, becomes its code.
-spec json(term()) -> iodata().
json(Map) when is_map(Map) ->
    [${, lists:join($,, [[json(Key), $:, json(Value)] || {Key, Value} <- maps:to_list(Map)]), $}];
json(List) when is_list(List) -> [$[, lists:join($,, lists:map(fun json/1, List)), $]];
json(Bytes) when is_binary(Bytes) -> [$", binary:encode_hex(Bytes), $"];
json(Number) when is_integer(Number) -> integer_to_list(Number);
json(Name) when is_atom(Name) -> [$", atom_to_list(Name), $"];
json(#diameter_avp{code = Code}) -> json(Code);
json(Address) when is_tuple(Address) -> json(list_to_binary(inet:ntoa(Address))).
