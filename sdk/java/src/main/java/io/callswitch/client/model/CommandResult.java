package io.callswitch.client.model;

import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * A confirmed command, whose result event is ({@link #getCallId}, {@link #getSequence}). A getter for something that
 * the command did not create throws {@link IllegalStateException}.
 *
 * @param json the whole response
 */
public record CommandResult(JsonNode json) {
    public String getRequestId() {
        return getString("request_id");
    }

    public String getCallId() {
        return getString("call_id");
    }

    public long getSequence() {
        return json.path("sequence").asLong();
    }

    public String getLegId() {
        return getString("leg_id");
    }

    public String getPlaybackId() {
        return getString("playback_id");
    }

    public String getConferenceId() {
        return getString("conference_id");
    }

    /** Returns a split's new calls, starting with that of the leg that moved. Empty for other commands. */
    public List<String> getSuccessors() {
        return json.path("successors").valueStream().map(JsonNode::asString).toList();
    }

    private String getString(String name) {
        JsonNode value = json.get(name);
        if (value == null) {
            throw new IllegalStateException("The command's result has no " + name + ": " + json);
        }
        return value.asString();
    }
}
