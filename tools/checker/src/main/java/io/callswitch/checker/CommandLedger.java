package io.callswitch.checker;

import static java.util.Map.entry;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Matches each command's responses with each other and with its result event, in whichever order they arrive. */
final class CommandLedger {
    private static final Map<String, List<String>> RESULT_TYPES = Map.ofEntries(
            entry("originate", List.of("call.created")),
            entry("incoming", List.of("call.created")),
            entry("dial", List.of("leg.created")),
            entry("answer", List.of("leg.answered")),
            entry("hold", List.of("leg.held")),
            entry("unhold", List.of("leg.unheld")),
            entry("mute", List.of("leg.muted")),
            entry("unmute", List.of("leg.unmuted")),
            entry("hangup", List.of("leg.hangup", "call.ended")),
            entry("play", List.of("playback.started")),
            entry("stop_playback", List.of("playback.finished")),
            entry("gather", List.of("gather.started")),
            entry("stop_gather", List.of("gather.finished", "masking.stopped")),
            entry("send_dtmf", List.of("dtmf.sent")),
            entry("start_recording", List.of("recording.started")),
            entry("pause_recording", List.of("recording.paused")),
            entry("resume_recording", List.of("recording.resumed")),
            entry("stop_recording", List.of("recording.stopped")),
            entry("set_attributes", List.of("call.attributes_changed")),
            entry("enqueue", List.of("call.enqueued")),
            entry("dequeue", List.of("call.dequeued")),
            entry("bridge", List.of("call.joined")),
            entry("attended_transfer", List.of("call.joined")),
            entry("conference", List.of("call.joined")),
            entry("blind_transfer", List.of("call.split")),
            entry("leave_conference", List.of("call.split")),
            entry("park", List.of("call.split")),
            entry("update_leg", List.of("leg.updated")),
            entry("set_fallback", List.of("fallback.set")),
            entry("set_role", List.of("leg.role_changed")));

    /** The commands whose result event may name another leg than the one that they follow. */
    private static final Set<String> CALL_COMMAND_TYPES =
            Set.of("dial", "stop_playback", "enqueue", "dequeue", "bridge", "attended_transfer", "conference");

    private final Findings findings;
    private final Map<String, PendingCommand> pendingCommands = new LinkedHashMap<>();
    /** The {@link Response#fingerprint} of each command that needs nothing more. */
    private final FinishedIds finishedOutcomes;

    private long commandCount;

    CommandLedger(Findings findings, CheckerSettings settings) {
        this.findings = findings;
        finishedOutcomes = new FinishedIds(settings.finishedIdWindow());
    }

    long getCommandCount() {
        return commandCount;
    }

    /** Returns a pending command's number in the order of first attempts, from 1, or else 0. */
    long getCommandNumber(String requestId) {
        PendingCommand command = pendingCommands.get(requestId);
        return command == null ? 0 : command.number;
    }

    boolean hasMissingResults() {
        return pendingCommands.values().stream().anyMatch(command -> command.response != null);
    }

    void addAttempt(String requestId, String type, String tenant) {
        if (finishedOutcomes.getValue(requestId) == FinishedIds.ABSENT) {
            pendingCommands.computeIfAbsent(requestId, _ -> new PendingCommand(++commandCount, type, tenant))
                    .attemptCount++;
        }
    }

    void setAddress(String requestId, String legId) {
        PendingCommand command = pendingCommands.get(requestId);
        if (command != null) {
            command.followedLegId = legId;
        }
    }

    void addResponse(String requestId, Response response) {
        PendingCommand command = pendingCommands.get(requestId);
        if (!response.isFinal()) {
            if (command != null && response.isRefusal()) {
                command.refusalCount++;
            }
        } else if (command == null) {
            compareOutcomes(requestId, finishedOutcomes.getValue(requestId), response);
        } else if (command.response != null) {
            compareOutcomes(requestId, command.response.fingerprint(), response);
        } else {
            command.response = response;
            finishIfComplete(requestId, command);
        }
    }

    void addResultEvent(Event event) {
        String requestId = event.requestId();
        PendingCommand command = pendingCommands.get(requestId);
        if (command != null && command.result == null) {
            command.result = event;
            if (!EventFilter.canAccess(command.tenant, event.tenant())) {
                findings.report(
                        Rule.FOREIGN_COMMAND_APPLIED,
                        "request " + requestId + " of tenant " + command.tenant + " has the result " + event + " of "
                                + event.tenant());
            }
            if (!RESULT_TYPES.getOrDefault(command.type, List.of(event.type())).contains(event.type())) {
                findings.report(Rule.RESULT_MISMATCH, command.type + " " + requestId + " has the result " + event);
            }
            finishIfComplete(requestId, command);
            return;
        }
        int fingerprint = finishedOutcomes.getValue(requestId);
        if (command != null || fingerprint > 0) {
            findings.report(Rule.DUPLICATE_RESULT, "request " + requestId + " has a second result, " + event);
        } else if (fingerprint < 0) {
            findings.report(Rule.FAILED_COMMAND_APPLIED, "rejected request " + requestId + " has the result " + event);
        }
    }

    void finish() {
        pendingCommands.forEach((requestId, command) -> {
            if (command.response != null) {
                findings.report(
                        Rule.RESULT_MISSING, "request " + requestId + " got " + command.response + ", but no event");
            } else if (command.result != null && command.refusalCount == command.attemptCount) {
                findings.report(
                        Rule.FAILED_COMMAND_APPLIED,
                        "every attempt of request " + requestId + " was refused, but it has the result "
                                + command.result);
            }
        });
    }

    private void compareOutcomes(String requestId, int originalFingerprint, Response response) {
        if (originalFingerprint == FinishedIds.ABSENT) {
            findings.countUnverified(UnverifiedCause.FINISHED_ID_WINDOW);
        } else if (originalFingerprint != response.fingerprint()) {
            String original = originalFingerprint > 0 ? "success" : "rejection";
            findings.report(
                    Rule.OUTCOME_CHANGED,
                    "request " + requestId + " got " + response + " after a different " + original);
        }
    }

    private void finishIfComplete(String requestId, PendingCommand command) {
        Response response = command.response;
        Event result = command.result;
        if (response == null || (response.isSuccess() && result == null)) {
            return;
        }
        if (result != null && !(response.isSuccess() && response.namesEvent(result))) {
            findings.report(
                    response.isSuccess() ? Rule.RESULT_MISMATCH : Rule.FAILED_COMMAND_APPLIED,
                    "request " + requestId + " got " + response + ", but has the result " + result);
        }
        if (command.followedLegId != null && missesAddress(command, command.followedLegId, response)) {
            findings.report(
                    Rule.ADDRESS_MISMATCH,
                    command.type + " " + requestId + " follows "
                            + (command.followedLegId.isEmpty() ? "its call" : command.followedLegId) + ", but got "
                            + response);
        }
        pendingCommands.remove(requestId);
        finishedOutcomes.putValue(requestId, response.fingerprint());
    }

    /** Only a split into two calls stops a command that follows a call. The error of a join may be about its other call. */
    private static boolean missesAddress(PendingCommand command, String legId, Response response) {
        Event result = command.result;
        if (result != null) {
            return !legId.isEmpty()
                    && !result.legId().isEmpty()
                    && !result.legId().equals(legId)
                    && !CALL_COMMAND_TYPES.contains(command.type);
        }
        return response.code().equals("call_superseded")
                && !List.of("call.joined").equals(RESULT_TYPES.get(command.type))
                && (!legId.isEmpty() || response.successorCount() != 2);
    }

    /**
     * One response to a command.
     *
     * @param fingerprint a hash of the status and the parsed body: positive for a success and otherwise negative
     */
    record Response(int status, String code, String callId, long sequence, int successorCount, int fingerprint) {
        private static final int SUCCESS_STATUS = 200;
        /** Excludes 422, which is the outcome of another body under the same id. */
        private static final Set<Integer> REJECTION_STATUSES = Set.of(400, 404, 409, 413);

        private static final Set<Integer> REFUSAL_STATUSES = Set.of(401, 403, 410, 429, 503);

        static Response fromBody(int status, JsonNode body) {
            int magnitude = ((body.hashCode() * 31 + status) & Integer.MAX_VALUE) | (1 << 30);
            return new Response(
                    status,
                    body.path("code").asString(""),
                    body.path("call_id").asString(""),
                    body.path("sequence").asLong(0),
                    body.path("successors").size(),
                    status == SUCCESS_STATUS ? magnitude : -magnitude);
        }

        boolean isSuccess() {
            return status == SUCCESS_STATUS;
        }

        boolean isFinal() {
            return isSuccess() || REJECTION_STATUSES.contains(status);
        }

        boolean isRefusal() {
            return REFUSAL_STATUSES.contains(status);
        }

        boolean namesEvent(Event event) {
            return callId.equals(event.callId()) && sequence == event.sequence();
        }

        @Override
        public String toString() {
            return status + " " + (isSuccess() ? callId + "#" + sequence : code);
        }
    }

    private static final class PendingCommand {
        final long number;
        final String type;
        final String tenant;
        int attemptCount;
        int refusalCount;

        /** Empty for a command that follows its call, and null for one that follows nothing. */
        @Nullable
        String followedLegId;

        @Nullable
        Response response;

        @Nullable
        Event result;

        PendingCommand(long number, String type, String tenant) {
            this.tenant = tenant;
            this.number = number;
            this.type = type;
        }
    }
}
