%% A credit-control client, server or relay on OTP's diameter application.
%%
%% A client plays sessions of three requests. A server answers the second only after the client has
%% answered a re-authorisation. Each line of input prints the counts since the last, and the end of
%% input ends the program.
-module(credit).

-include_lib("diameter/include/diameter.hrl").

-export([main/1]).
-export([peer_up/3, peer_down/3, pick_peer/4, prepare_request/3, prepare_retransmit/3,
         handle_answer/4, handle_error/4, handle_request/3]).

-type role() :: client | server | relay.
-type remote() :: {diameter_app:peer_ref(), #diameter_caps{}}.
-type outcome() :: {Result :: term(), Host :: binary()}.

-define(REALM, <<"ocs.example">>).
-define(LOOPBACK, {127, 0, 0, 1}).
-define(SESSIONS, 20).

%% The role, the Origin-Host, and then any number of "connect:PORT" and "listen:PORT".
-spec main([string()]) -> no_return().
main([Name, Host | Transports]) ->
    Role = list_to_atom(Name),
    counts = ets:new(counts, [named_table, public]),
    ok = diameter:start(),
    ok = diameter:start_service(Role, service(Role, Host)),
    [{ok, _} = diameter:add_transport(Role, transport(T)) || T <- Transports],
    [spawn_link(fun() -> play(Host) end) || Role == client, _ <- lists:seq(1, ?SESSIONS)],
    report().

-spec service(role(), string()) -> [diameter:service_opt()].
service(Role, Host) ->
    Dictionary = if Role == relay -> diameter_gen_relay; true -> credit_dictionary end,
    [_, Realm] = string:split(Host, "."),
    [{'Origin-Host', Host}, {'Origin-Realm', Realm}, {'Vendor-Id', 0}, {'Product-Name', "Erlang/OTP"},
     {'Auth-Application-Id', [Dictionary:id()]}, {decode_format, map}, {string_decode, false},
     {restrict_connections, false}, {traffic_counters, false},
     {application, [{dictionary, diameter_gen_base_rfc6733}, {module, ?MODULE}]},
     {application, [{alias, credit}, {dictionary, Dictionary}, {module, ?MODULE}]}].

-spec transport(string()) -> {connect | listen, [diameter:transport_opt()]}.
transport("connect:" ++ Port) -> {connect, tcp([{raddr, ?LOOPBACK}, {rport, list_to_integer(Port)}])};
transport("listen:" ++ Port) -> {listen, tcp([{reuseaddr, true}, {backlog, 256}, {port, list_to_integer(Port)}])}.

-spec tcp([{atom(), term()}]) -> [diameter:transport_opt()].
tcp(Options) ->
    [{connect_timer, 200}, {transport_config, [{ip, ?LOOPBACK}, {nodelay, true}, {buffer, 65536} | Options]}].

-spec report() -> no_return().
report() ->
    eof == io:get_line("") andalso halt(),
    io:format("counts~s~n", [[io_lib:format(";~s=~b", Count)
                              || {Key, _} <- ets:tab2list(counts), Taken <- ets:take(counts, Key),
                                 Count <- [tuple_to_list(Taken)]]]),
    report().

-spec count(string(), [term()]) -> integer().
count(Format, Terms) ->
    Key = iolist_to_binary(io_lib:format(Format, Terms)),
    ets:update_counter(counts, Key, 1, {Key, 0}).

-spec play(string()) -> no_return().
play(Host) ->
    Session = #{'Session-Id' => diameter:session_id(Host), 'Destination-Realm' => ?REALM},
    case ask(initial, 1, Session) of
        {2001, Server} ->
            ask(update, 2, Session#{'Destination-Host' => [Server]}),
            ask(termination, 3, Session#{'Destination-Host' => [Server]});
        _ ->
            timer:sleep(50)
    end,
    play(Host).

-spec ask(atom(), 1..3, map()) -> outcome().
ask(Name, Type, Session) ->
    {Result, Host} = call(client, 'CCR', Session#{'CC-Request-Type' => Type, 'CC-Request-Number' => Type - 1}),
    count("~p ~p ~s", [Name, Result, Host]),
    {Result, Host}.

-spec call(role(), atom(), map()) -> outcome().
call(Role, Request, Avps) ->
    case diameter:call(Role, credit, [Request | Avps#{'Auth-Application-Id' => 4}], [{timeout, 8000}]) of
        {error, Reason} -> {Reason, <<"nobody">>};
        Outcome -> Outcome
    end.

%% The callbacks of diameter_app(3).

-spec peer_up(role(), remote(), State) -> State.
peer_up(_, _, State) -> State.

-spec peer_down(role(), remote(), State) -> State.
peer_down(_, _, State) -> State.

-spec pick_peer([remote()], [remote()], role(), term()) -> {ok, remote()}.
pick_peer(Remotes, _, _, _) -> {ok, lists:nth(1 + erlang:phash2(self(), length(Remotes)), Remotes)}.

-spec prepare_request(#diameter_packet{}, role(), remote()) -> {send, term()}.
prepare_request(Packet, relay, _) -> {send, Packet};
prepare_request(#diameter_packet{msg = [Name | Avps]}, _, {_, Caps}) -> {send, [Name | from(Caps, Avps)]}.

-spec prepare_retransmit(#diameter_packet{}, role(), remote()) -> discard.
prepare_retransmit(_, _, _) -> discard.

-spec handle_answer(#diameter_packet{}, term(), role(), remote()) -> outcome() | #diameter_packet{}.
handle_answer(Packet, _, relay, _) -> Packet;
handle_answer(#diameter_packet{msg = [_ | #{'Result-Code' := Result, 'Origin-Host' := Host}]}, _, _, _) ->
    {Result, Host}.

-spec handle_error(term(), term(), role(), remote()) -> {error, term()}.
handle_error(Reason, _, _, _) -> {error, Reason}.

-spec handle_request(#diameter_packet{}, role(), remote()) -> {relay | reply, term()}.
handle_request(_, relay, _) ->
    {relay, [{filter, realm}]};
handle_request(#diameter_packet{msg = ['RAR' | #{'Session-Id' := Id}]}, client, {_, Caps}) ->
    {reply, ['RAA' | from(Caps, #{'Session-Id' => Id, 'Result-Code' => 2001})]};
handle_request(#diameter_packet{header = Header, msg = ['CCR' | Avps]}, server, {_, Caps}) ->
    Header#diameter_header.is_retransmitted andalso count("retransmitted", []),
    Copied = maps:with(['Session-Id', 'Auth-Application-Id', 'CC-Request-Type', 'CC-Request-Number'], Avps),
    {reply, ['CCA' | from(Caps, Copied#{'Result-Code' => serve(Avps)})]}.

%% A first request takes a while, so that some are pending whenever a server is killed.
-spec serve(map()) -> integer().
serve(#{'CC-Request-Type' := 1}) ->
    timer:sleep(rand:uniform(400)),
    2001;
serve(#{'CC-Request-Type' := 2, 'Session-Id' := Id, 'Origin-Host' := Client, 'Origin-Realm' := Realm}) ->
    case call(server, 'RAR', #{'Session-Id' => Id, 'Destination-Host' => Client, 'Destination-Realm' => Realm,
                               'Re-Auth-Request-Type' => 0}) of
        {2001, Client} -> 2001;
        _ -> 5012
    end;
serve(_) ->
    2001.

-spec from(#diameter_caps{}, map()) -> map().
from(#diameter_caps{origin_host = {Host, _}, origin_realm = {Realm, _}}, Avps) ->
    Avps#{'Origin-Host' => Host, 'Origin-Realm' => Realm}.
