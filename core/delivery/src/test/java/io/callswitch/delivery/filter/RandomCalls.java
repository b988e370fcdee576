package io.callswitch.delivery.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Commands;
import io.callswitch.calls.LiveCalls;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.json.CommandJson;
import io.callswitch.calls.json.RequestObject;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Runs random actions through the call engine. */
final class RandomCalls implements CallContext {
    private static final List<String> CREATIONS = List.of(
            "'incoming','from':'1','to':'800','queue':'q$n','interaction_id':'i$n'",
            "'originate','from':'800','to':'2','agent_id':'a$n'",
            "'originate','from':'800','to':'3'");
    private static final List<String> COMMANDS = List.of(
            "'dial','to':'4','agent_id':'a$n','ring_timeout_ms':40",
            "'dial','to':'5'",
            "'enqueue','queue':'q$n'",
            "'dequeue'",
            "'answer',$leg",
            "'hold',$leg",
            "'unhold',$leg",
            "'mute',$leg",
            "'unmute',$leg",
            "'hangup',$leg",
            "'play','text':'Hello'",
            "'gather',$leg,'max_digits':2,'sensitive':true,'timeout_ms':10",
            "'send_dtmf',$leg,'digits':'1'",
            "'start_recording'",
            "'pause_recording'",
            "'resume_recording'",
            "'set_attributes','attributes':{'k$n':1,'k3':null}",
            "'bridge',$other",
            "'conference',$other",
            "'attended_transfer',$other,'drop_leg_ids':['$id']",
            "'set_role',$leg,'role':'monitor'",
            "'set_fallback','fallback':{'after_ms':1$n,'commands':[{'type':'hangup'}]}",
            "'leave_conference',$leg",
            "'park',$leg",
            "'update_leg',$leg,'keep_alone':true",
            "'update_leg',$leg,'keep_alone':false",
            "'blind_transfer',$leg,'queue':'q$n'",
            "'blind_transfer',$leg,'agent_id':'a$n'");

    private final SplittableRandom random;
    private long nowMicros = 1_800_000_000_000_000L;
    private long callCount;

    RandomCalls(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public long getNowMicros() {
        return nowMicros;
    }

    @Override
    public long getEpoch() {
        return 1;
    }

    @Override
    public String getOwner() {
        return "switch-1";
    }

    @Override
    public String allocateCallId() {
        return CallIds.formatCallId(0, ++callCount);
    }

    /** Each action takes one millisecond. */
    Transition runAction(LiveCalls liveCalls) {
        nowMicros += 1000;
        var calls = new ArrayList<WireCall>();
        liveCalls.copyCalls().forEach(call -> calls.add(new WireCall(call.wrapState())));
        if (calls.size() < 3) {
            return CallEngine.createCall(
                    Tenants.DEFAULT, CommandJson.parseCreation(parseBody(pickOne(CREATIONS)), "r"), this);
        }
        WireCall call = calls.remove(random.nextInt(calls.size()));
        if (call.getNextDeadlineMicros() <= nowMicros) {
            return CallEngine.expireTimers(call, this, _ -> true);
        }
        WireLeg leg = pickOne(call.getLegs());
        return random.nextInt(5) == 0 ? applySignal(call, leg) : runCommand(call, leg, pickOne(calls));
    }

    private Transition applySignal(WireCall call, WireLeg leg) {
        Signal signal = Signal.newBuilder()
                .setLegId(leg.getLegId())
                .setSignalSequence(leg.getLastSignalSequence() + 1)
                .setTypeValue(random.nextInt(Signal.Type.RINGING_VALUE, Signal.Type.HANGUP_VALUE + 1))
                .setDigit("1")
                .build();
        return CallEngine.applySignal(call, signal, this) instanceof SignalResult.Applied(Transition transition)
                ? transition
                : Transition.EMPTY;
    }

    private Transition runCommand(WireCall call, WireLeg leg, WireCall other) {
        String fields = pickOne(COMMANDS)
                .replace("$leg", "'leg_id':'$id'")
                .replace("$id", leg.getLegId())
                .replace("$other", "'other_call_id':'" + other.getCallId() + "'");
        Command command = CommandJson.parseCommand(parseBody(fields), "r");
        try {
            return Commands.isJoin(command)
                    ? CallEngine.joinCalls(call, other, 0, command, this)
                    : CallEngine.executeCommand(call, command, this);
        } catch (ProblemException exception) {
            if (exception.getProblem().code() != ErrorCode.INVALID_STATE) {
                throw exception;
            }
            return Transition.EMPTY;
        }
    }

    private RequestObject parseBody(String typeAndFields) {
        String body = "{'type':" + typeAndFields.replace("$n", String.valueOf(random.nextInt(3))) + "}";
        return RequestObject.parseBody(body.replace('\'', '"').getBytes(UTF_8));
    }

    private <T> T pickOne(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
